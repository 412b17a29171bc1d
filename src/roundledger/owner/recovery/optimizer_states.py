"""Downloads a final round's optimizer state, which the aggregators need not hold any more.

While later rounds are committed, a large stripe has only a snapshot of an earlier final round.
The updates since that snapshot stay on the aggregators' disks, because a rollback replays them.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.download.transfers import Downloader
from roundledger.ledger.state import build_commit_checkpoint
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.schedule import Schedule
from roundledger.server.aggregator.store.states import SNAPSHOT_INTERVAL_ROUNDS
from roundledger.training.aggregation import (
    StripeState,
    StripeSum,
    advance_stripe,
    deserialize_weights,
)
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.verify.downloads import fetch_optimizer_state
from roundledger.verify.exporting.export_updates import compute_round_sum

# The next snapshot replaces a final one only once its own round is final.
MAX_DERIVED_ROUND_COUNT = 2 * SNAPSHOT_INTERVAL_ROUNDS


@dataclass(frozen=True)
class OptimizerDownloader:
    downloader: Downloader
    # Returns the amended schedules that apply to a round.
    fetch_schedules: Callable[[int], Awaitable[Sequence[Schedule]]]
    # An existing directory for the updates of one round.
    scratch_path: Path

    async def fetch_state(self, finalization: Finalization, stripe_index: int) -> Buffer:
        """Return the certified optimizer state of one stripe, or raise `NotFoundError`."""
        round_number, checkpoint = finalization.round_number, finalization.checkpoint
        with suppress(NotFoundError):
            return await fetch_optimizer_state(
                self.downloader, stripe_index, round_number, checkpoint
            )
        commits = [await self._fetch_commit(round_number)]
        while (state := await self._find_base(commits[-1].round_number - 1, stripe_index)) is None:
            if commits[-1].round_number == 1 or len(commits) == MAX_DERIVED_ROUND_COUNT:
                raise NotFoundError(f"no aggregator has a snapshot of {stripe_index=}")
            commits.append(await self._fetch_commit(commits[-1].round_number - 1))
        for commit in reversed(commits):
            schedules = await self.fetch_schedules(commit.round_number)
            recipe = self.downloader.manifest.recipe.append_schedules(schedules)
            stripe_sum = await self._fetch_sum(commit, stripe_index)
            state, _, _ = await asyncio.to_thread(advance_stripe, recipe, state, stripe_sum)
        if state.optimizer_digest != checkpoint.stripe_optimizers[stripe_index]:
            raise NotFoundError(f"the served updates of {stripe_index=} give another state")
        return state.to_buffers()[1]

    async def _fetch_commit(self, round_number: int) -> CommittedRound:
        reply = await Reader(self.downloader.session).fetch_round(round_number)
        if reply.summary.commit is None:
            raise NotFoundError(f"the server has no commit of the final round {round_number}")
        return reply.summary.commit

    async def _find_base(self, round_number: int, stripe_index: int) -> StripeState | None:
        downloader, manifest = self.downloader, self.downloader.manifest
        if not (round_number or manifest.has_stored_weights):
            weights = create_initial_stripe(load_program(manifest.recipe), stripe_index)
            return StripeState.from_weights(manifest.recipe, weights)
        commit = await self._fetch_commit(round_number) if round_number else None
        checkpoint, optimizer = build_commit_checkpoint(manifest, commit), None
        if round_number or manifest.initial_step_count:
            try:
                optimizer = await fetch_optimizer_state(
                    downloader, stripe_index, round_number, checkpoint
                )
            except NotFoundError:
                return None
        digest = checkpoint.stripe_weights[stripe_index]
        data = await downloader.complete_download(
            downloader.plan_weights(stripe_index, round_number, digest)
        )
        if optimizer is None:
            return StripeState.from_weights(manifest.recipe, deserialize_weights(data))
        return StripeState.from_buffers(data, optimizer)

    async def _fetch_sum(self, commit: CommittedRound, stripe_index: int) -> StripeSum:
        session, manifest = self.downloader.session, self.downloader.manifest
        return await compute_round_sum(session, manifest, commit, stripe_index, self.scratch_path)
