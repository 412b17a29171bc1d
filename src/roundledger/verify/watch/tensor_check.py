"""Checks that each final round's updates give its sums, and those its deltas and weights.

Tensors stay in memory. Aggregators serve the optimizer state of few recent final rounds, so a
stripe follows the published deltas until it reaches one of those.
"""

import asyncio
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import compute_by_size, run_concurrently
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.training.aggregation import (
    TOTAL_WIDTHS,
    StripeState,
    StripeSum,
    advance_stripe,
    apply_delta,
    count_optimizer_bytes,
    deserialize_weights,
    hash_weights,
    serialize_weights,
)
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import Int32Array
from roundledger.training.layout import get_update_bytes
from roundledger.verify.downloads import fetch_optimizer_state
from roundledger.verify.exporting.export_updates import download_ranges, fetch_sum, match_headers
from roundledger.verify.watch.ledger_check import FinalizedRound

MAX_PARALLEL_STRIPES = 4
# Each addition reads and writes all totals, so payloads are added in batches of this size.
SUM_BATCH_BYTES = 32 * MEBIBYTE


class WrongResultError(VerificationError):
    """The run has committed to something false. Any other failure can be that of one server."""


class _WrongUpdatesError(UnavailableError):
    """One aggregator sent them, and another can have the signed ones."""


@dataclass
class _Stripe:
    index: int
    # The round whose weights it holds.
    round_number: int = 0
    weights: Int32Array | None = None
    # None while the optimizer state is unknown.
    state: StripeState | None = None


class _StripeReport(NamedTuple):
    # Those of the served updates, or None if none were read.
    payload_digests: tuple[Digest, ...] | None
    # False if they are invalid or have another sum. The stripe then has not advanced.
    is_committed: bool


def estimate_check_bytes(recipe: Recipe, reads_updates: bool) -> int:
    """Count every stripe's state. One in progress also has its next state, a download and a sum."""
    sizes = sorted(len(recipe.get_stripe_range(index)) for index in range(recipe.stripe_count))
    active_count = sum(sizes[-MAX_PARALLEL_STRIPES:])
    state_count = recipe.parameter_count + active_count
    byte_count = WEIGHT_BYTES * (state_count + active_count)
    if reads_updates:
        byte_count += count_optimizer_bytes(recipe, state_count) + max(TOTAL_WIDTHS) * active_count
    return byte_count


class _UpdateSummer:
    """Consumes the concatenated payloads of one stripe in pieces of any size."""

    def __init__(self, recipe: Recipe, stripe_index: int) -> None:
        self._recipe = recipe
        self._payload_bytes = get_update_bytes(recipe, stripe_index)
        self._buffer = bytearray()
        self.stripe_sum = StripeSum(recipe, stripe_index)
        self.digests: list[Digest] = []
        self.is_valid = True

    def write(self, data: Buffer) -> None:
        self._buffer += data
        if len(self._buffer) >= SUM_BATCH_BYTES:
            self.flush()

    def flush(self) -> None:
        size, codec = self._payload_bytes, create_codec(self._recipe.update_codec)
        view, stop = memoryview(self._buffer), len(self._buffer) // size * size
        payloads = [view[offset : offset + size] for offset in range(0, stop, size)]
        self._buffer = bytearray(view[stop:])
        self.digests += map(hash_object, payloads)
        try:
            for payload in payloads:
                codec.validate(payload, len(self.stripe_sum.totals), self._recipe.norm_cap)
        except VerificationError:
            self.is_valid = False
        else:
            self.stripe_sum.add_payloads(payloads)


class TensorCheck:
    """After any error but `WrongResultError`, a method continues when it is called again."""

    def __init__(self, manifest: Manifest, reads_updates: bool, counts: Counter[str]) -> None:
        self._recipe = manifest.recipe
        self._has_empty_optimizer = not manifest.initial_step_count
        self._reads_updates = reads_updates
        self._counts = counts
        self._stripes = list(map(_Stripe, range(manifest.recipe.stripe_count)))
        self._permits = asyncio.Semaphore(MAX_PARALLEL_STRIPES)
        # By stripe index, for the round that is being checked.
        self._reports: dict[int, _StripeReport] = {}
        self._attempt_count = 0
        # The latest round whose optimizer state was requested.
        self._requested_round: int | None = None

    def set_weights(self, round_number: int, stripes: Sequence[Int32Array]) -> None:
        """Start from weights that the caller has verified."""
        for stripe, weights in zip(self._stripes, stripes, strict=True):
            stripe.round_number, stripe.weights = round_number, weights

    async def load_checkpoint(
        self, downloader: Downloader, round_number: int, checkpoint: Checkpoint
    ) -> None:
        """Download what is missing of the latest checked round, as far as it is still served."""

        async def load_stripe(stripe: _Stripe) -> None:
            async with self._permits:
                optimizer = None
                is_empty = not round_number and self._has_empty_optimizer
                if self._reads_updates and not (stripe.state or is_empty):
                    with suppress(NotFoundError):
                        optimizer = await fetch_optimizer_state(
                            downloader, stripe.index, round_number, checkpoint
                        )
                weights = await self._load_weights(downloader, stripe, round_number, checkpoint)
                if optimizer:
                    arguments = serialize_weights(weights), optimizer
                    stripe.state = await asyncio.to_thread(StripeState.from_buffers, *arguments)
                elif self._reads_updates and is_empty:
                    build_state = partial(StripeState.from_weights, self._recipe, weights)
                    stripe.state = await asyncio.to_thread(build_state)

        if round_number != self._requested_round:
            await run_concurrently(map(load_stripe, self._stripes))
            self._requested_round = round_number

    async def check_round(self, downloader: Downloader, item: FinalizedRound) -> None:
        await self.load_checkpoint(downloader, item.round_number - 1, item.parent)
        for _ in range(max(map(len, downloader.manifest.stripe_groups)) - 1):
            with suppress(_WrongUpdatesError):
                return await self._check_stripes(downloader, item)
        return await self._check_stripes(downloader, item)

    async def _check_stripes(self, downloader: Downloader, item: FinalizedRound) -> None:
        self._attempt_count += 1
        reports = await run_concurrently(
            self._check_stripe(downloader, stripe, item) for stripe in self._stripes
        )
        copies = [i.payload_digests for i in reports if i.payload_digests is not None]
        has_updates = len(copies) == len(reports)
        is_committed = all(report.is_committed for report in reports)
        digests = [header.update_digest for header in item.headers]
        is_signed = has_updates and await asyncio.to_thread(match_headers, copies, digests)
        if is_signed and not is_committed:
            raise WrongResultError(
                f"the signed updates of round {item.round_number} are invalid, or do not give the "
                "sums that it committed"
            )
        if is_committed:
            self._reports = {}
        if not is_committed or (has_updates and not is_signed):
            raise _WrongUpdatesError(
                f"the aggregators sent updates of round {item.round_number} that its headers do "
                "not name"
            )
        self._attempt_count = 0
        self._counts["checked_deltas"] += 1
        self._counts["checked_sums"] += has_updates
        self._counts["checked_steps"] += all(stripe.state for stripe in self._stripes)

    async def _load_weights(
        self, downloader: Downloader, stripe: _Stripe, round_number: int, checkpoint: Checkpoint
    ) -> Int32Array:
        if stripe.weights is None or stripe.round_number != round_number:
            digest = checkpoint.stripe_weights[stripe.index]
            download = downloader.plan_weights(stripe.index, round_number, digest)
            stripe.weights = deserialize_weights(await downloader.complete_download(download))
            stripe.round_number, stripe.state = round_number, None
        return stripe.weights

    async def _check_stripe(
        self, downloader: Downloader, stripe: _Stripe, item: FinalizedRound
    ) -> _StripeReport:
        if report := self._reports.get(stripe.index):
            return report
        commit, stripe_sum, digests = item.final_round.commit, None, None
        async with self._permits:
            if self._reads_updates:
                with suppress(NotFoundError):  # The servers have pruned the round.
                    stripe_sum, digests = await self._sum_updates(downloader, commit, stripe.index)
                    if stripe_sum is None:
                        return _StripeReport(digests, is_committed=False)
            if stripe.round_number != item.round_number:
                if stripe.state and not stripe_sum:
                    with suppress(NotFoundError):
                        stripe_sum = await fetch_sum(
                            downloader.session, downloader.manifest, commit, stripe.index
                        )
                await self._advance_stripe(downloader, stripe, item, stripe_sum)
        report = self._reports[stripe.index] = _StripeReport(digests, is_committed=True)
        return report

    async def _sum_updates(
        self, downloader: Downloader, commit: CommittedRound, stripe_index: int
    ) -> tuple[StripeSum | None, tuple[Digest, ...]]:
        """Return no sum unless it is the committed one. Each attempt prefers another member."""
        summer = await asyncio.to_thread(_UpdateSummer, self._recipe, stripe_index)
        aggregate = commit.results[stripe_index].aggregate
        await download_ranges(
            downloader.session,
            downloader.manifest,
            summer.write,
            GET_UPDATES,
            UpdatesRead(stripe_index, commit.round_number, aggregate, commit.seal_index),
            commit.contribution_count * get_update_bytes(self._recipe, stripe_index),
            rotation=commit.round_number + self._attempt_count,
        )
        await asyncio.to_thread(summer.flush)
        digest = await asyncio.to_thread(summer.stripe_sum.compute_digest)
        if len(summer.digests) != commit.contribution_count:
            raise _WrongUpdatesError(f"the updates of round {commit.round_number} are incomplete")
        is_committed = summer.is_valid and digest == aggregate
        return summer.stripe_sum if is_committed else None, tuple(summer.digests)

    async def _advance_stripe(
        self,
        downloader: Downloader,
        stripe: _Stripe,
        item: FinalizedRound,
        stripe_sum: StripeSum | None,
    ) -> None:
        number, expected = item.round_number, item.final_round.commit.results[stripe.index]
        weights, state = await self._load_weights(downloader, stripe, number - 1, item.parent), None
        if stripe.state and stripe_sum:
            step = partial(advance_stripe, item.recipe, stripe.state, stripe_sum)
            state, _, result = await compute_by_size(weights.nbytes, step)
            weights, is_correct = state.weights, result == expected
        else:
            delta = await downloader.fetch_delta(stripe.index, number, expected.delta)
            add_delta = partial(apply_delta, self._recipe, weights, delta)
            weights = await compute_by_size(weights.nbytes, add_delta)
            digest = await compute_by_size(weights.nbytes, partial(hash_weights, weights))
            is_correct = digest == expected.weights
        if not is_correct:
            raise WrongResultError(
                f"the {'sum' if state else 'delta'} of stripe {stripe.index} does not give the "
                f"checkpoint that round {number} committed"
            )
        stripe.round_number, stripe.weights, stripe.state = number, weights, state
