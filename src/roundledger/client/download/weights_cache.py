"""A bounded cache of verified weights, which the participants of one process may share.

Each stripe advances on its own: from a cached version through deltas where that transfers fewer
bytes, otherwise from a snapshot, which can be the mirror's one of an earlier round. A cancelled
load keeps its progress, so a download that lasts several rounds is resumed by the next load and
then caught up through deltas.
"""

import asyncio
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from operator import itemgetter
from weakref import WeakKeyDictionary

import numpy as np

from roundledger.client.calls.reader import Reader
from roundledger.client.download.cached_stripe import BaseReservations, CachedStripe
from roundledger.client.download.downloads import Download
from roundledger.client.download.lineage import DeltaStep, Lineage, Version
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import await_shielded, compute_by_size, run_concurrently
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.protocol.replies import Assignment, EpochSupersededError, NotFoundError
from roundledger.training.aggregation import deserialize_weights, hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import Int32Array
from roundledger.training.layout import get_delta_bytes, get_weights_bytes
from roundledger.training.memory import copy_array
from roundledger.training.weights import Weights

DEFAULT_CACHE_BYTES = 1024**3
MAX_VERSION_COUNT = 40
# Each stripe in progress holds one more copy of itself.
MAX_PARALLEL_STRIPES = 8
# Per stripe. A rollback replaces about this many rounds: the window and the open one.
MAX_PARALLEL_DELTAS = 5
# This many are added in one pass and share one hash. See journal/batched-catch-up.md. A large
# model's longest path, of 245 deltas, then takes four passes.
MAX_DELTAS_PER_PASS = 62
# A cache of one version keeps this many deltas, as far as they fit this share of the weights.
MAX_RECENT_DELTAS = 12
RECENT_DELTAS_FRACTION = 1 / 16


class WeightsCache:
    """Holds as many versions as fit in `max_bytes`, and at least one besides the latest slot's.

    Audits that use `reservations` keep the versions in memory within that number.

    With `transfers_every_delta`, each caller of `load_assignment` downloads and checks the round's
    delta even if the result is cached, so that a fleet loads the servers as separate hosts would.
    """

    def __init__(
        self,
        recipe: Recipe,
        max_bytes: int = DEFAULT_CACHE_BYTES,
        *,
        transfers_every_delta: bool = False,
    ) -> None:
        version_count = min(
            MAX_VERSION_COUNT, max(1, max_bytes // (WEIGHT_BYTES * recipe.parameter_count))
        )
        max_delta_bytes = (
            RECENT_DELTAS_FRACTION * get_weights_bytes(recipe, 0) * (version_count == 1)
        )
        delta_count = min(MAX_RECENT_DELTAS, int(max_delta_bytes // get_delta_bytes(recipe, 0)))
        self.reservations = BaseReservations(max(1, version_count - 1))
        self._stripes = [
            CachedStripe(index, version_count, delta_count) for index in range(recipe.stripe_count)
        ]
        self._recipe = recipe
        self._transfers_every_delta = transfers_every_delta
        self._transferred_versions: WeakKeyDictionary[Downloader, Version] = WeakKeyDictionary()
        self._lineage = Lineage()
        self._stripe_permits = asyncio.Semaphore(MAX_PARALLEL_STRIPES)

    def add_stripe(self, stripe_index: int, version: Version, values: Int32Array) -> None:
        """Cache values that the caller has verified."""
        self._stripes[stripe_index].store_values(version, values)

    def discard_stripe(self, stripe_index: int) -> None:
        """Drop every version of a stripe, because one of them was damaged in memory."""
        self._stripes[stripe_index].discard_all_versions()

    def discard_all_stripes(self) -> None:
        """Free the weights, deltas and downloads. No load may be in progress."""
        for stripe in self._stripes:
            stripe.discard_all_versions()
            stripe.partial_snapshot = None
            for deltas in stripe.fetched_deltas, stripe.started_deltas, stripe.recent_deltas:
                deltas.clear()

    def get_partial_snapshot(self, stripe_index: int) -> tuple[Version, Download] | None:
        return self._stripes[stripe_index].partial_snapshot

    def set_partial_snapshot(self, stripe_index: int, version: Version, download: Download) -> None:
        self._stripes[stripe_index].partial_snapshot = version, download

    def get_newest_stripe(self, stripe_index: int) -> tuple[Version, Int32Array] | None:
        return max(self._stripes[stripe_index].versions.items(), key=itemgetter(0), default=None)

    async def load_assignment(
        self, downloader: Downloader, assignment: Assignment, attached_deltas: Sequence[Buffer] = ()
    ) -> Weights:
        """Return the base of the open round. Correct `attached_deltas` replace downloads."""
        self._lineage.add_assignment(assignment)
        round_number = assignment.round_number - 1
        deltas = {hash_object(delta): delta for delta in attached_deltas}
        target = Version(round_number, assignment.base_digest)
        for stripe in self._stripes:
            stripe.slot_base = target
        transferred_deltas: Sequence[Digest] = ()
        if self._transfers_every_delta and self._transferred_versions.get(downloader) != target:
            transferred_deltas = assignment.stripe_deltas
        weights = await self._load_version(
            downloader, target, assignment.stripe_weights, deltas, transferred_deltas
        )
        self._transferred_versions[downloader] = target
        return weights

    async def load_weights(
        self, downloader: Downloader, round_number: int, stripe_digests: Sequence[Digest]
    ) -> Weights:
        """Return the weights that `round_number` produced, in any lineage that ever existed.

        The base of a slot has `round_number = slot.round_number - 1`.
        """
        target = Version(round_number, compute_merkle_root(stripe_digests))
        return await self._load_version(downloader, target, tuple(stripe_digests), {})

    async def load_commit(self, downloader: Downloader, commit: CommittedRound) -> Weights:
        """Return the weights that `commit` produced."""
        self._lineage.add_commit(commit)
        stripe_digests = [result.weights for result in commit.results]
        return await self.load_weights(downloader, commit.round_number, stripe_digests)

    async def prefetch_commit(self, downloader: Downloader, commit: CommittedRound) -> None:
        """Load what `commit` produced, or only its deltas while audits hold the memory."""
        self._lineage.add_commit(commit)
        digest = compute_merkle_root([result.weights for result in commit.results])
        if self.reservations.is_available(digest):
            async with self.reservations.reserve_base(digest, 0):
                await self.load_commit(downloader, commit)
            return
        for stripe in self._stripes:
            sources = [stripe.slot_base] if stripe.slot_base else []
            path = self._lineage.find_path(sources, Version(commit.round_number, digest))
            for step in path[1][: stripe.max_delta_count] if path else ():
                if (key := step.stripe_deltas[stripe.index]) not in stripe.recent_deltas:
                    delta = await downloader.fetch_delta(stripe.index, step.round_number, key)
                    stripe.keep_delta(key, delta)

    async def _load_version(
        self,
        downloader: Downloader,
        target: Version,
        stripe_digests: tuple[Digest, ...],
        attached_deltas: Mapping[Digest, Buffer],
        transferred_deltas: Sequence[Digest] = (),
    ) -> Weights:
        """`transferred_deltas` are fetched, one per stripe, even if the result is cached."""

        async def load_stripe(stripe: CachedStripe, digest: Digest) -> Int32Array:
            deltas = attached_deltas
            if transferred_deltas and (key := transferred_deltas[stripe.index]) not in deltas:
                deltas = {key: await downloader.fetch_delta(stripe.index, target.round_number, key)}
            if (values := stripe.get_values(target)) is not None:
                return values
            async with stripe.lock:
                if stripe.advance_task:
                    await asyncio.wait([stripe.advance_task])
                if (values := stripe.get_values(target)) is not None:
                    return values
                async with self._stripe_permits:
                    source, steps = await self._prepare_path(downloader, stripe, target, digest)
                    self._lineage.discard_old_links()
                    with self._discard_failed_path(stripe, source, steps):
                        return await self._apply_path(
                            downloader, stripe, source, steps, digest, deltas
                        )

        stripes = await run_concurrently(map(load_stripe, self._stripes, stripe_digests))
        return Weights(stripe_digests, tuple(stripes))

    @contextmanager
    def _discard_failed_path(
        self, stripe: CachedStripe, source: Version, steps: list[DeltaStep]
    ) -> Iterator[None]:
        """A link may be damaged in memory, and an abandoned branch's deltas may be deleted."""
        try:
            yield
        except (NotFoundError, VerificationError):
            self._lineage.links.clear()
            stripe.fetched_deltas, stripe.started_deltas = {}, set()
            stripe.recent_deltas.clear()
            if steps and steps[0].sign < 0:
                stripe.discard_version(source)
                stripe.live_versions.pop(source, None)
            raise

    async def _prepare_path(
        self, downloader: Downloader, stripe: CachedStripe, target: Version, digest: Digest
    ) -> tuple[Version, list[DeltaStep]]:
        """Return a cached version and the steps from it, after fetching a snapshot if needed."""
        weights_bytes = get_weights_bytes(self._recipe, stripe.index)
        max_step_count = -(-weights_bytes // get_delta_bytes(self._recipe, stripe.index))
        path = self._lineage.find_path(stripe.versions, target)
        if stripe.partial_snapshot and not (
            path and stripe.count_unstarted_deltas(path[1]) <= max_step_count
        ):
            version, download = stripe.partial_snapshot
            if target.round_number - version.round_number <= max_step_count:
                with suppress(NotFoundError):
                    await _fetch_snapshot(downloader, stripe, version, download)
            path = self._lineage.find_path(stripe.versions, target)
        max_distance = max_step_count + len(stripe.fetched_deltas.keys() | stripe.started_deltas)
        nearby_rounds = [
            version.round_number
            for version in stripe.versions
            if abs(version.round_number - target.round_number) <= max_distance
        ]
        if path is None and nearby_rounds:
            rounds = [*nearby_rounds, target.round_number]
            first_round, reader = min(rounds) - max_step_count, Reader(downloader.session)
            path = await self._fetch_path(reader, stripe.versions, target, first_round, max(rounds))
        if path and stripe.count_unstarted_deltas(path[1]) <= max_step_count:
            return path
        if mirrored := await self._find_mirrored(
            downloader, stripe, target, digest, max_step_count
        ):
            version, download, steps = mirrored
            await _fetch_snapshot(downloader, stripe, version, download)
            return version, steps
        download = downloader.plan_weights(stripe.index, target.round_number, digest)
        if nearby_rounds or target.round_number == 0:
            # The link carries a delta per round, so smaller ranges would only add round trips.
            # All hosts request the initial weights at once.
            download.merge_ranges(get_delta_bytes(self._recipe, stripe.index))
        await _fetch_snapshot(downloader, stripe, target, download)
        return target, []

    async def _find_mirrored(
        self,
        downloader: Downloader,
        stripe: CachedStripe,
        target: Version,
        digest: Digest,
        max_step_count: int,
    ) -> tuple[Version, Download, list[DeltaStep]] | None:
        """Return the mirror's weights, and the steps from them to `target`, if those are few."""
        number = await downloader.find_mirrored_round(stripe.index, target.round_number)
        if number is None or abs(number - target.round_number) > max_step_count:
            return None
        version, steps = target, list[DeltaStep]()
        if number != target.round_number:
            reader, rounds = Reader(downloader.session), sorted((number, target.round_number))
            checkpoint = await reader.fetch_checkpoint(downloader.manifest, number)
            version = Version(number, checkpoint.compute_weights_digest())
            digest = checkpoint.stripe_weights[stripe.index]
            if not (path := await self._fetch_path(reader, [version], target, *rounds)):
                return None
            steps = path[1]
        return version, downloader.plan_weights(stripe.index, number, digest), steps

    async def _fetch_path(
        self,
        reader: Reader,
        sources: Collection[Version],
        target: Version,
        first_round: int,
        last_round: int,
    ) -> tuple[Version, list[DeltaStep]] | None:
        """Learn the links of these rounds, unless a path is known."""
        # A host knows the abandoned commits from its assignments, unless it missed some.
        for fetch_links in (self._fetch_current_links, self._fetch_abandoned_links):
            if path := self._lineage.find_path(sources, target):
                return path
            await fetch_links(reader, first_round, last_round)
        return self._lineage.find_path(sources, target)

    async def _fetch_current_links(self, reader: Reader, first_round: int, last_round: int) -> None:
        while True:
            with suppress(EpochSupersededError):
                for summary in await reader.list_rounds(max(1, first_round), last_round):
                    if summary.commit:
                        self._lineage.add_commit(summary.commit)
                return

    async def _fetch_abandoned_links(
        self, reader: Reader, first_round: int, last_round: int
    ) -> None:
        """Learn the abandoned commits of these rounds, and the lineage from where they branch."""
        branch_round = first_round
        for rollback in (await reader.fetch_incidents()).rollbacks:
            if any(branch_round <= c.round_number <= last_round for c in rollback.abandoned):
                branch_round = min(branch_round, rollback.first_round - 1)
                for commit in rollback.abandoned:
                    self._lineage.add_commit(commit)
        if max(1, branch_round) < first_round:
            await self._fetch_current_links(reader, branch_round, first_round)

    async def _apply_path(
        self,
        downloader: Downloader,
        stripe: CachedStripe,
        source: Version,
        steps: list[DeltaStep],
        target_digest: Digest,
        deltas: Mapping[Digest, Buffer],
    ) -> Int32Array:
        """It keeps no reference to a version, which would prevent the next pass in place."""
        # The result of a pass that has no digest to check. The next pass checks it.
        unchecked: Int32Array | None = None
        for group in _group_steps(steps, stripe.max_version_count):
            step, keys = steps[group[-1]], [steps[i].stripe_deltas[stripe.index] for i in group]
            held = {**stripe.recent_deltas, **deltas}
            if any(key not in held and key not in stripe.fetched_deltas for key in keys):
                stop = max(group.stop, group.start + MAX_PARALLEL_DELTAS)
                # A group that lost these may need this client's update to judge them.
                is_optional = any(item.sign < 0 for item in steps[stop:])
                batch = steps[group.start : stop]
                await _fetch_deltas(downloader, stripe, batch, held.keys(), is_optional)
            payloads = [held.get(key) or stripe.fetched_deltas[key] for key in keys]
            link = self._lineage.links.get(step.result)
            expected_digest = link and link.stripe_weights[stripe.index]
            expected_digest = target_digest if step is steps[-1] else expected_digest
            if unchecked is not None:
                get_values: Callable[[], Int32Array] = partial(np.asarray, unchecked)
            elif source not in stripe.versions:
                raise VerificationError(f"stripe {stripe.index} was discarded during its load")
            elif expected_digest:
                get_values = stripe.take_values(source, step.result)
            else:
                get_values = partial(copy_array, stripe.versions[source])
            advance = self._advance_stripe(stripe, get_values, payloads, step, expected_digest)
            del get_values
            # A cancelled load must not lose the version that this pass changes.
            stripe.advance_task = task = asyncio.create_task(advance)
            task.add_done_callback(partial(_finish_advance, stripe))
            unchecked, source = await await_shielded(task), step.result
            for key, payload in zip(keys, payloads, strict=True):
                stripe.keep_delta(key, payload)
        if (values := stripe.get_values(source)) is None:
            raise VerificationError(f"stripe {stripe.index} was discarded during its load")
        return values

    async def _advance_stripe(
        self,
        stripe: CachedStripe,
        get_values: Callable[[], Int32Array],
        deltas: Sequence[Buffer],
        step: DeltaStep,
        expected_digest: Digest | None,
    ) -> Int32Array | None:
        """Store the result, or return it if it has no `expected_digest`."""

        def apply_deltas() -> tuple[Int32Array, Digest | None]:
            values = get_values()
            create_codec(self._recipe.delta_codec).accumulate(deltas, values, step.sign)
            return values, expected_digest and hash_weights(values)

        byte_count = get_weights_bytes(self._recipe, stripe.index)
        values, digest = await compute_by_size(byte_count, apply_deltas)
        if not (digest and expected_digest):
            return values
        if digest != expected_digest:
            # The delta was verified, so the cached values were damaged in memory.
            stripe.discard_all_versions()
            raise VerificationError(
                f"stripe {stripe.index} of round {step.result.round_number} has digest "
                f"{digest.hex()} after applying a delta, expected {expected_digest.hex()}"
            )
        stripe.store_result(step.result, values)
        return None


def _finish_advance(stripe: CachedStripe, task: asyncio.Task[Int32Array | None]) -> None:
    stripe.advance_task = None
    if not task.cancelled():
        task.exception()  # Its load may have been cancelled.


def _group_steps(steps: list[DeltaStep], kept_count: int) -> Iterator[range]:
    """Join forward steps, except where the cache would keep the version between them."""
    start = 0
    for stop, step in enumerate(steps, 1):
        is_kept = stop > len(steps) - kept_count
        if is_kept or step.sign < 0 or stop - start == MAX_DELTAS_PER_PASS:
            yield range(start, stop)
            start = stop


async def _fetch_deltas(
    downloader: Downloader,
    stripe: CachedStripe,
    steps: list[DeltaStep],
    held_digests: Set[Digest],
    is_optional: bool,
) -> None:
    """Leave in `stripe.fetched_deltas` the deltas of `steps` that are not in `held_digests`."""
    round_numbers = {step.stripe_deltas[stripe.index]: step.round_number for step in steps}
    fetched = {key: delta for key, delta in stripe.fetched_deltas.items() if key in round_numbers}
    stripe.fetched_deltas = fetched

    async def fetch_delta(digest: Digest) -> None:
        fetched[digest] = await downloader.fetch_delta(
            stripe.index, round_numbers[digest], digest, is_optional=is_optional
        )

    missing = [key for key in round_numbers if key not in fetched and key not in held_digests]
    for start in range(0, len(missing), MAX_PARALLEL_DELTAS):
        stripe.started_deltas = set(batch := missing[start : start + MAX_PARALLEL_DELTAS])
        await run_concurrently(map(fetch_delta, batch))


async def _fetch_snapshot(
    downloader: Downloader, stripe: CachedStripe, version: Version, download: Download
) -> None:
    stripe.partial_snapshot = version, download
    try:
        data = await downloader.complete_download(download)
    except BaseException as error:
        has_progress = download.ranges or download.mirror_tasks
        if not (has_progress and isinstance(error, asyncio.CancelledError)):
            stripe.partial_snapshot = None
        raise
    stripe.partial_snapshot = None
    stripe.store_values(version, deserialize_weights(data))
