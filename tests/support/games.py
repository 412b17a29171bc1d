"""Bisection games between two in-process parties on the first slot of a run."""

from roundledger.dispute.game import Game
from roundledger.dispute.party import Party
from roundledger.protocol.audits import Challenge
from roundledger.protocol.contributions import Header, Slot
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import build_initial_weights, build_recipe, load_program
from tests.support.runs import TEST_TEXT, build_test_run

EXECUTOR, CHALLENGER = 0, 1


class GameFixture:
    def __init__(self, program_name, settings, policy=None, stripe_count=1, **recipe_fields):
        recipe = build_recipe(
            program_name, settings, TEST_TEXT, stripe_count=stripe_count, **recipe_fields
        )
        self.keyed_run = build_test_run(policy, recipe=recipe)
        self.run = self.keyed_run.run
        self.program = load_program(recipe)
        self.weights = build_initial_weights(self.program)
        self.dataset = WholeDataset(TEST_TEXT)
        self.slot = Slot(1, self.weights.digest, EXECUTOR)
        self.keys = {
            index: self.keyed_run.get_participant_key(index) for index in (EXECUTOR, CHALLENGER)
        }
        self.public_keys = {index: key.public_key for index, key in self.keys.items()}

    def list_positions(self):
        """Return the (step_index, operation_index) of every operation."""
        return [
            (step_index, operation_index)
            for step_index in range(self.program.step_count)
            for operation_index in range(self.program.count_operations(step_index))
        ]

    def compute_result(self, program):
        execution = execute_contribution(program, self.slot, self.weights, self.dataset)
        return execution.compute_result(self.run.run_id, self.slot)

    def build_challenge(self, claimed_result, challenger_result):
        header = Header(
            self.slot, EXECUTOR, claimed_result.update_digest, claimed_result.trace_commitment
        )
        return Challenge(CHALLENGER, self.keyed_run.sign_as(EXECUTOR, header), challenger_result)

    def create_party(self, index, program):
        return Party(
            self.run.run_id, index, self.keys[index], program, self.slot, self.weights, self.dataset
        )

    def create_game(self, executor_program, challenger_program):
        """Return a game and its parties by index."""
        results = [self.compute_result(item) for item in (executor_program, challenger_program)]
        assert results[0] != results[1]
        game = Game(self.run, self.program, self.build_challenge(*results), self.public_keys)
        return game, {
            EXECUTOR: self.create_party(EXECUTOR, executor_program),
            CHALLENGER: self.create_party(CHALLENGER, challenger_program),
        }


def play_game(game, parties, edit_answers=lambda question, answers: answers):
    while (question := game.question) is not None:
        answers = {index: parties[index].answer_question(question) for index in game.asked_parties}
        game.advance(edit_answers(question, answers))
    return game
