"""Measures the held-out loss of committed rounds and logs it."""

import asyncio
import logging
import math
from collections.abc import Callable

from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.entries import RecordLateLoss, RecordLoss
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.confirmer import Confirmer
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.dataset import Dataset, list_chunk_indexes
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.held_out_loss import measure_loss
from roundledger.training.registry import is_built_in
from roundledger.training.weights import Weights

# A loss is computed in floating point. These are the relative differences that another thread
# count explains, and that another type of device explains.
MAX_ROUNDING_ERROR = 1e-3
MAX_DEVICE_ERROR = 1e-2

logger = logging.getLogger(__name__)


def _are_close(first: int | None, second: int | None, tolerance: float) -> bool:
    if first is None or second is None:
        return first == second
    return math.isclose(first, second, rel_tol=tolerance, abs_tol=1)


class LossRecorder:
    def __init__(
        self,
        context: NodeContext,
        follower: LedgerFollower,
        evaluator: Evaluator,
        confirmer: Confirmer,
        get_standby_delay_ms: Callable[[], int],
    ) -> None:
        self._problems = context.problems
        self._follower = follower
        self._evaluator = evaluator
        self._confirmer = confirmer
        self._resources = evaluator.resources
        self._downloader = evaluator.downloader
        self._get_standby_delay_ms = get_standby_delay_ms
        self._failed_seal_index = self._measured_seal_index = 0

    def can_measure(self) -> bool:
        """Return whether the program has held-out data. Report wrong ranges as a problem."""
        program = self._resources.program
        try:
            return bool(list_chunk_indexes(program.recipe.dataset, program.get_held_out_ranges()))
        except Exception as error:
            message = f"no round has a loss: the program's get_held_out_ranges fails with {error!r}"
            self._problems.report_problem("loss_unavailable", message)
            return False

    async def run(self) -> None:
        """Take the newest round first, so that slow evaluations skip rounds and never lag."""
        while True:
            if (commit := self._select_commit()) is None:
                await self._follower.wait_for_change()
            elif (micronats := await self._compute_micronats(commit)) is None:
                self._failed_seal_index = commit.seal_index
            elif not self._follower.state.rules.records_late_losses:
                await self._follower.propose(RecordLoss(commit.seal_index, micronats))
            else:
                command = RecordLateLoss(commit.round_number, commit.seal_index, micronats)
                await self._follower.propose(command)

    def _select_commit(self) -> CommittedRound | None:
        state, commits = self._follower.state, []
        for round_ in state.rounds.values():
            if round_.commit and round_.loss_micronats is None:
                commits.append(round_.commit)
            elif round_.commit:
                self._measured_seal_index = round_.commit.seal_index
        if (
            (final := state.final_commit)
            and state.rules.records_late_losses
            and final.seal_index > self._measured_seal_index
            and final.round_number not in state.late_losses
        ):
            commits.insert(0, final)
        due_commits = [
            commit
            for commit in commits
            if commit.seal_index > self._failed_seal_index
            and commit.committed_ms + self._get_standby_delay_ms() <= state.time_ms
        ]
        return due_commits[-1] if due_commits else None

    async def _compute_micronats(self, commit: CommittedRound) -> int | None:
        """Report a problem if the program gives no finite loss."""
        resources = self._resources
        weights = await resources.weights_cache.load_weights(
            self._downloader, commit.round_number, build_checkpoint(commit.results).stripe_weights
        )
        byte_ranges = resources.program.get_held_out_ranges()
        self._evaluator.refresh_exclusions()
        dataset = await resources.load_ranges(self._downloader, commit.round_number, byte_ranges)
        inputs = weights, dataset
        with resources.discard_corrupt_inputs():
            own = await asyncio.to_thread(measure_loss, resources.program, *inputs)
        try:
            micronats = await self._confirm_micronats(own.micronats, commit.round_number, *inputs)
            failure = f"the program's compute_loss {own.failure or 'gives no single result'}"
        except ExecutionFailedError as error:
            micronats, failure = None, f"no worker confirms it: {error}"
        if micronats is None or micronats == NON_FINITE_MICRONATS:
            message = f"round {commit.round_number} has no loss: {failure}"
            self._problems.report_problem("loss_unavailable", message)
        else:
            self._problems.clear_problem("loss_unavailable")
        return micronats

    async def _confirm_micronats(
        self, own: int | None, round_number: int, weights: Weights, dataset: Dataset
    ) -> int | None:
        """Return `own` if a worker agrees, and otherwise its median with two workers' values."""
        program = self._resources.program
        first = await self._confirmer.measure_loss(program, round_number, weights, dataset)
        if _are_close(own, first, MAX_ROUNDING_ERROR):
            return own
        logger.warning(
            "the loss of round %d is %s here, and %s in a worker", round_number, own, first
        )
        await self._confirmer.discard_state()
        second = await self._confirmer.measure_loss(program, round_number, weights, dataset)
        if (
            is_built_in(program.recipe.program.name)
            and None not in (own, first)  # Either process may lack memory.
            and _are_close(first, second, MAX_ROUNDING_ERROR)
            and not _are_close(own, first, MAX_DEVICE_ERROR)
        ):
            raise CorruptMemoryError(
                f"the loss of round {round_number} is {own} micronats, but {first} in two workers"
            )
        values = sorted(value for value in (own, first, second) if value is not None)
        if len(values) == 3 or (
            len(values) == 2 and _are_close(values[0], values[1], MAX_ROUNDING_ERROR)
        ):
            return values[1]
        return None
