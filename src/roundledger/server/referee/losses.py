"""Measures the held-out loss of committed rounds and logs it."""

import asyncio
import math
from collections.abc import Callable

from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.entries import RecordLateLoss, RecordLoss
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.manifest import MILLION
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.dataset import list_chunk_indexes
from roundledger.training.execution import rehash_inputs


class LossRecorder:
    def __init__(
        self,
        context: NodeContext,
        follower: LedgerFollower,
        evaluator: Evaluator,
        get_standby_delay_ms: Callable[[], int],
    ) -> None:
        self._problems = context.problems
        self._follower = follower
        self._evaluator = evaluator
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
        with resources.discard_corrupt_inputs():
            await asyncio.to_thread(rehash_inputs, weights, dataset, byte_ranges)
        loss = None
        try:
            loss = await asyncio.to_thread(resources.program.compute_loss, weights, dataset)
            if loss is not None and math.isfinite(loss) and 0 <= loss * MILLION <= MAX_INTEGER:
                self._problems.clear_problem("loss_unavailable")
                return round(float(loss) * MILLION)
            outcome = f"returned {loss}"
        except Exception as error:
            outcome = f"raised {error!r}"
        self._problems.report_problem(
            "loss_unavailable",
            f"round {commit.round_number} has no loss: the program's compute_loss {outcome}",
        )
        return None if loss is None or loss < 0 else NON_FINITE_MICRONATS
