"""The referee's side of the bisection game between an executor and one challenger.

| Question   | Asked of   | What its answers settle                                         |
|------------|------------|-----------------------------------------------------------------|
| commitment | both       | the first step after which the two traces differ                |
| claims     | both       | which of `arity` equal parts of the interval holds a divergence |
| witness    | challenger | whose claim about the one remaining operation is false          |
| subtree    | both       | instead, if that operation has tiles: where its outputs differ  |
| leaf       | challenger | whose claim about the first differing leaf is false             |

A missing or invalid answer ends the game without a fraud proof. It convicts and clears nobody:
the referee then executes the whole slot.
"""

from collections.abc import Mapping, Sequence
from typing import TypeVar

from roundledger.dispute.proofs import (
    GameAbortedError,
    attribute_errors,
    compute_next_state,
    reject_failures,
)
from roundledger.dispute.tile_search import TileSearch
from roundledger.protocol.amendments import hash_training
from roundledger.protocol.api.disputes import (
    Answer,
    ClaimsAnswer,
    ClaimsQuestion,
    CommitmentAnswer,
    CommitmentQuestion,
    LeafQuestion,
    Question,
    SubtreeAnswer,
    SubtreeQuestion,
    WitnessAnswer,
    WitnessQuestion,
)
from roundledger.protocol.audits import Challenge, get_claimed_result
from roundledger.protocol.contributions import compute_trace_commitment
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES, FraudProof, TraceClaim
from roundledger.protocol.games import GameOutcome, GameSummary
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature
from roundledger.training.program import Program

AnswerT = TypeVar("AnswerT", bound=Answer)
# By party index. A silent party has no entry.
Answers = Mapping[int, Answer]


def split_interval(start: int, stop: int, arity: int) -> tuple[int, ...]:
    """Return the points strictly between `start` and `stop` that give up to `arity` even parts."""
    part_count = min(arity, stop - start)
    return tuple(start + (stop - start) * index // part_count for index in range(1, part_count))


def _get_answer(
    answers: Answers, party_index: ParticipantIndex, answer_type: type[AnswerT]
) -> AnswerT:
    answer = answers.get(party_index)
    if not isinstance(answer, answer_type):
        message = f"party {party_index} sent no {answer_type.__name__}"
        raise GameAbortedError(message, GameOutcome.INVALID_ANSWER, party_index)
    return answer


def _find_divergence(first: Sequence[Digest], second: Sequence[Digest]) -> int:
    """Return the index of the last state before two traces that start alike first differ."""
    return next(index for index in range(len(first)) if first[index + 1] != second[index + 1])


class Game:
    """Put `question` to `asked_parties` and pass the answers to `advance`, until it is None."""

    _tile_search: TileSearch

    def __init__(
        self,
        run: Run,
        program: Program,
        challenge: Challenge,
        public_keys: Mapping[ParticipantIndex, PublicKey],
    ) -> None:
        self.question: Question | None = CommitmentQuestion()
        self.exchange_count = 0
        # A finished game has either at least one fraud proof or an abort reason.
        self.fraud_proofs: tuple[FraudProof, ...] = ()
        self.abort_reason: str | None = None
        # Set when the game has ended.
        self.summary: GameSummary | None = None

        header = challenge.header.body
        self._run = run
        self._program = program
        self._public_keys = public_keys
        self._slot = header.slot
        self._executor, self._challenger = header.executor_index, challenge.challenger_index
        self._results = {
            self._executor: get_claimed_result(header),
            self._challenger: challenge.result,
        }
        # By party index: its states at both ends of the disputed interval, and its latest claim.
        self._end_states: dict[int, tuple[Digest, ...]] = {}
        self._claims: dict[int, Signed[TraceClaim]] = {}
        # The step and the operations in it that hold the first divergence, as far as known.
        self._step_index: int | None = None
        self._operation_range: tuple[int, int] | None = None
        self._operation_name: str | None = None

    @property
    def asked_parties(self) -> tuple[int, ...]:
        if isinstance(self.question, WitnessQuestion | LeafQuestion):
            return (self._challenger,)
        return (self._executor, self._challenger)

    def advance(self, answers: Answers) -> None:
        """Complete one exchange. The caller has passed each move to `GameCredentials`."""
        self.exchange_count += 1
        try:
            match self.question:
                case CommitmentQuestion():
                    self.question = self._find_step(answers)
                case ClaimsQuestion() as question:
                    self.question = self._narrow_interval(question, answers)
                case SubtreeQuestion():
                    self.question = self._tile_search.narrow_node(
                        {
                            party: _get_answer(answers, party, SubtreeAnswer)
                            for party in self._results
                        }
                    )
                case WitnessQuestion() | LeafQuestion() as question:
                    with attribute_errors(self._challenger):
                        self.fraud_proofs = self._build_proofs(question, answers)
                    self._end_game(GameOutcome.PROVED, [i.party_index for i in self.fraud_proofs])
        except GameAbortedError as error:
            self.abort_reason = str(error)
            if silent := [index for index in self.asked_parties if index not in answers]:
                self._end_game(GameOutcome.SILENCE, silent)
            else:
                self._end_game(error.outcome, error.party_indexes)
        except VerificationError as error:
            self.abort_reason = str(error)
            self._end_game(GameOutcome.INVALID_ANSWER, ())

    def _end_game(self, outcome: GameOutcome, party_indexes: Sequence[int]) -> None:
        self.summary = GameSummary(
            exchange_count=self.exchange_count,
            operation_name=self._operation_name,
            operation_range=self._operation_range,
            outcome=outcome,
            party_indexes=tuple(map(ParticipantIndex, party_indexes)),
            question=str(self.question.__struct_config__.tag) if self.question else None,
            step_index=self._step_index,
        )
        self.question = None

    def _is_opening(self, party_index: ParticipantIndex, answer: Answer) -> bool:
        """Return whether `answer` presents the step digests behind the party's commitment."""
        return (
            isinstance(answer, CommitmentAnswer)
            and len(answer.step_digests) == self._program.step_count - 1
            and compute_trace_commitment(self._run.run_id, self._slot, answer.step_digests)
            == self._results[party_index].trace_commitment
        )

    def _open_commitment(
        self, party_index: ParticipantIndex, answers: Answers
    ) -> tuple[Digest, ...]:
        """Return the party's states between steps, from the base weights to the update."""
        answer = _get_answer(answers, party_index, CommitmentAnswer)
        if not self._is_opening(party_index, answer):
            message = f"party {party_index} cannot open its trace commitment"
            raise GameAbortedError(message, GameOutcome.INVALID_ANSWER, party_index)
        update_digest = self._results[party_index].update_digest
        return (self._slot.base_digest, *answer.step_digests, update_digest)

    def _find_step(self, answers: Answers) -> ClaimsQuestion:
        traces = {party: self._open_commitment(party, answers) for party in self._results}
        # The ledger opens a dispute only between different results, so such a step exists.
        step_index = _find_divergence(*traces.values())
        self._end_states = {
            party: trace[step_index : step_index + 2] for party, trace in traces.items()
        }
        return self._ask_about_interval(step_index, 0, self._program.count_operations(step_index))

    def _ask_about_interval(self, step_index: int, start: int, stop: int) -> ClaimsQuestion:
        """Every claim repeats both ends, so the last one is all that a fraud proof needs."""
        self._step_index, self._operation_range = step_index, (start, stop)
        split_points = split_interval(start, stop, self._run.manifest.policy.dispute_arity)
        return ClaimsQuestion(step_index, (start, *split_points, stop))

    def _record_claim(
        self, party_index: ParticipantIndex, question: ClaimsQuestion, answers: Answers
    ) -> tuple[Digest, ...]:
        self._claims[party_index] = signed = _get_answer(answers, party_index, ClaimsAnswer).claim
        counts, digests = question.operation_counts, signed.body.state_digests
        if signed.exclusions_digest != hash_training(self._program.training):
            raise VerificationError(
                f"the claim of party {party_index} names another training than its slot has"
            )
        if (
            signed.body != TraceClaim(party_index, self._slot, question.step_index, counts, digests)
            or len(digests) != len(counts)
            or (digests[0], digests[-1]) != self._end_states[party_index]
        ):
            raise VerificationError(
                f"the claim of party {party_index} for operation_counts={counts} contradicts "
                "the question or its earlier answers"
            )
        return digests

    def _narrow_interval(self, question: ClaimsQuestion, answers: Answers) -> Question:
        states = {}
        for party in self._results:
            with attribute_errors(party):
                states[party] = self._record_claim(party, question, answers)
        index = _find_divergence(*states.values())
        self._end_states = {party: digests[index : index + 2] for party, digests in states.items()}
        start, stop = question.operation_counts[index : index + 2]
        if stop - start > 1:
            return self._ask_about_interval(question.step_index, start, stop)
        position = (question.step_index, start)
        operation = self._program.graph.get_operation(*position)
        self._operation_range, self._operation_name = (start, stop), operation.name
        if operation.tiling is None:
            return WitnessQuestion(*position)
        self._tile_search = TileSearch(self._program, self._slot, position, self._end_states)
        return self._tile_search.build_question()

    def _build_proofs(
        self, question: WitnessQuestion | LeafQuestion, answers: Answers
    ) -> tuple[FraudProof, ...]:
        """Judge each party against the referee's own result, so that both can lose."""
        witness = _get_answer(answers, self._challenger, WitnessAnswer).witness
        index = question.operation_index
        name = self._program.graph.get_operation(question.step_index, index).name
        if witness is None:
            message = f"the witness of {name!r} exceeds {MAX_WITNESS_BYTES} bytes"
            raise GameAbortedError(message, GameOutcome.OVERSIZED_WITNESS)
        if isinstance(question, LeafQuestion):
            with reject_failures(name):
                witnesses = self._tile_search.build_witnesses(witness)
        else:
            agreed_claim = self._claims[self._challenger].body
            next_state = compute_next_state(self._program, agreed_claim, index, witness)
            witnesses = {
                party: witness
                for party, states in self._end_states.items()
                if states[1] != next_state
            }
        proofs = tuple(
            FraudProof(name, index, self._claims[party], item) for party, item in witnesses.items()
        )
        # The other claims only steered the search, and a signature costs as much as the operation.
        for proof in proofs:
            with attribute_errors(party := proof.party_index):
                verify_signature(self._run.run_id, proof.claim, self._public_keys[party])
        return proofs
