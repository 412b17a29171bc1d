"""A whole run in one process: the oracle that a cluster's checkpoints are compared with."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from roundledger.protocol.amendments import NO_AMENDMENTS
from roundledger.protocol.checkpoints import Checkpoint, StripeResult
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.recipe import Recipe
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.dataset import Dataset
from roundledger.training.exclusions import apply_amendments
from roundledger.training.execution import Execution, execute_contribution
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights

# The built-in `map`, or the `map` method of a thread pool.
MapFunction = Callable[[Callable[[int], Any], Iterable[int]], Iterator[Any]]


class SequentialRun:
    """The state after `round_count` rounds of honest contributions."""

    def __init__(
        self,
        recipe: Recipe,
        dataset: Dataset,
        map_function: MapFunction = map,
        initial_states: Iterable[StripeState] | None = None,
    ) -> None:
        """`initial_states` replaces the program's own initial weights."""
        self.program = load_program(recipe)
        self.round_count = 0
        # The encoded delta of each stripe in the latest round.
        self.stripe_deltas: list[bytes] = []
        # Those of the ledger. Each applies from its `first_round` on.
        self.amendments = NO_AMENDMENTS
        self._dataset = dataset
        self._map_function = map_function
        self._set_states(
            initial_states
            or (
                StripeState.from_weights(recipe, create_initial_stripe(self.program, stripe_index))
                for stripe_index in range(recipe.stripe_count)
            )
        )

    def execute_slot(self, host_index: int, is_upper: bool = False) -> Execution:
        """Return a host's contribution to the next round."""
        slot = Slot(
            RoundNumber(self.round_count + 1), self.weights.digest, ParticipantIndex(host_index)
        )
        amendments = self.amendments.select_level(slot.round_number, is_upper)
        dataset = apply_amendments(self.program, slot, self._dataset, amendments)
        return execute_contribution(self.program, slot, self.weights, dataset)

    def advance_round(self, host_indexes: Iterable[int]) -> list[StripeResult]:
        """Run the next round with the contributions of `host_indexes`."""
        return self.apply_executions(self._map_function(self.execute_slot, host_indexes))

    def apply_executions(self, executions: Iterable[Execution]) -> list[StripeResult]:
        """Run the next round with contributions that `execute_slot` has returned."""
        recipe = self.program.recipe
        sums = [StripeSum(recipe, stripe_index) for stripe_index in range(recipe.stripe_count)]
        for execution in executions:
            for stripe_sum, payload in zip(sums, execution.stripe_payloads, strict=True):
                stripe_sum.add_payloads([payload])
        return self.apply_sums(sums)

    def apply_sums(self, sums: Iterable[StripeSum]) -> list[StripeResult]:
        """Run the next round with each stripe's sum of its updates."""
        outcomes = [
            advance_stripe(self.program.recipe, state, stripe_sum)
            for state, stripe_sum in zip(self.states, sums, strict=True)
        ]
        self._set_states(state for state, _, _ in outcomes)
        self.round_count += 1
        self.stripe_deltas = [delta for _, delta, _ in outcomes]
        return [result for _, _, result in outcomes]

    def _set_states(self, states: Iterable[StripeState]) -> None:
        self.states = list(states)
        digests = tuple(state.weights_digest for state in self.states)
        self.weights = Weights(digests, tuple(state.weights for state in self.states))
        self.checkpoint = Checkpoint(
            digests, tuple(state.optimizer_digest for state in self.states)
        )


def compute_checkpoints(
    recipe: Recipe,
    dataset: Dataset,
    hosts_per_round: Iterable[Iterable[int]],
    map_function: MapFunction = map,
) -> list[Checkpoint]:
    """Return the checkpoint after each round, indexed by round number; 0 is the initial one."""
    run = SequentialRun(recipe, dataset, map_function)
    checkpoints = [run.checkpoint]
    for host_indexes in hosts_per_round:
        run.advance_round(host_indexes)
        checkpoints.append(run.checkpoint)
    return checkpoints
