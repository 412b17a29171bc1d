"""A bounded cache of verified weights, which the participants of one process may share.

Each stripe advances on its own: from a cached version through deltas where that transfers fewer
bytes, otherwise from a snapshot, which can be the mirror's one of an earlier round. A cancelled
load keeps its progress, so a download that lasts several rounds is resumed by the next load and
then caught up through deltas.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from operator import itemgetter
from weakref import WeakKeyDictionary

from roundledger.client.downloads import Download
from roundledger.client.lineage import DeltaStep, Lineage, Version
from roundledger.client.reader import Reader
from roundledger.client.transfers import Downloader
from roundledger.concurrency import compute_by_size, run_concurrently
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.protocol.replies import Assignment, EpochSupersededError, NotFoundError
from roundledger.training.aggregation import apply_delta, deserialize_weights, hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import Int32Array
from roundledger.training.layout import get_delta_bytes, get_weights_bytes
from roundledger.training.weights import Weights

DEFAULT_CACHE_BYTES = 1024**3
MAX_VERSION_COUNT = 40
# Each stripe in progress holds one more copy of itself.
MAX_PARALLEL_STRIPES = 8
# Per stripe. A rollback replaces about this many rounds: the window and the open one.
MAX_PARALLEL_DELTAS = 5
# This many are added in one pass and share one hash. See journal/batched-catch-up.md.
MAX_DELTAS_PER_PASS = 60


class _Stripe:
    def __init__(self, stripe_index: int, max_version_count: int) -> None:
        self.index = stripe_index
        self.lock = asyncio.Lock()
        # Least recently used first.
        self.versions: OrderedDict[Version, Int32Array] = OrderedDict()
        self.partial_snapshot: tuple[Version, Download] | None = None
        # By digest: verified deltas that are not applied yet. They outlive a cancelled load.
        self.fetched_deltas: dict[Digest, Buffer] = {}
        self.max_version_count = max_version_count

    def get_values(self, version: Version) -> Int32Array | None:
        if version in self.versions:
            self.versions.move_to_end(version)
        return self.versions.get(version)

    def store_values(self, version: Version, values: Int32Array) -> None:
        self.versions[version] = values
        if len(self.versions) > self.max_version_count:
            self.versions.popitem(last=False)


class WeightsCache:
    """Holds as many versions as fit in `max_bytes`, and at least one.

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
        self._stripes = [_Stripe(index, version_count) for index in range(recipe.stripe_count)]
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
        self._stripes[stripe_index].versions.clear()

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

    async def _load_version(
        self,
        downloader: Downloader,
        target: Version,
        stripe_digests: tuple[Digest, ...],
        attached_deltas: Mapping[Digest, Buffer],
        transferred_deltas: Sequence[Digest] = (),
    ) -> Weights:
        """`transferred_deltas` are fetched, one per stripe, even if the result is cached."""

        async def load_stripe(stripe: _Stripe, digest: Digest) -> Int32Array:
            deltas = attached_deltas
            if transferred_deltas and (key := transferred_deltas[stripe.index]) not in deltas:
                deltas = {key: await downloader.fetch_delta(stripe.index, target.round_number, key)}
            if (values := stripe.get_values(target)) is not None:
                return values
            async with stripe.lock:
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
        self, stripe: _Stripe, source: Version, steps: list[DeltaStep]
    ) -> Iterator[None]:
        """A link may be damaged in memory, and an abandoned branch's deltas may be deleted."""
        try:
            yield
        except (NotFoundError, VerificationError):
            self._lineage.links.clear()
            stripe.fetched_deltas = {}
            if steps and steps[0].sign < 0:
                stripe.versions.pop(source, None)
            raise

    async def _prepare_path(
        self, downloader: Downloader, stripe: _Stripe, target: Version, digest: Digest
    ) -> tuple[Version, list[DeltaStep]]:
        """Return a cached version and the steps from it, after fetching a snapshot if needed."""
        weights_bytes = get_weights_bytes(self._recipe, stripe.index)
        max_step_count = -(-weights_bytes // get_delta_bytes(self._recipe, stripe.index))
        path = self._lineage.find_path(stripe.versions, target)
        if stripe.partial_snapshot and not (path and len(path[1]) <= max_step_count):
            version, download = stripe.partial_snapshot
            if target.round_number - version.round_number <= max_step_count:
                with suppress(NotFoundError):
                    await _fetch_snapshot(downloader, stripe, version, download)
            path = self._lineage.find_path(stripe.versions, target)
        nearby_rounds = [
            version.round_number
            for version in stripe.versions
            if abs(version.round_number - target.round_number) <= max_step_count
        ]
        if path is None and nearby_rounds:
            rounds = [*nearby_rounds, target.round_number]
            first_round, reader = min(rounds) - max_step_count, Reader(downloader.session)
            path = await self._fetch_path(reader, stripe.versions, target, first_round, max(rounds))
        if path and len(path[1]) <= max_step_count:
            return path
        if mirrored := await self._find_mirrored(
            downloader, stripe, target, digest, max_step_count
        ):
            version, download, steps = mirrored
            await _fetch_snapshot(downloader, stripe, version, download)
            return version, steps
        download = downloader.plan_weights(stripe.index, target.round_number, digest)
        if nearby_rounds:
            # The link carries a delta per round, so smaller ranges would only add round trips.
            download.merge_ranges(get_delta_bytes(self._recipe, stripe.index))
        await _fetch_snapshot(downloader, stripe, target, download)
        return target, []

    async def _find_mirrored(
        self,
        downloader: Downloader,
        stripe: _Stripe,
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
        stripe: _Stripe,
        source: Version,
        steps: list[DeltaStep],
        target_digest: Digest,
        deltas: Mapping[Digest, Buffer],
    ) -> Int32Array:
        values = stripe.versions[source]
        for group in _group_steps(steps, stripe.max_version_count):
            step, keys = steps[group[-1]], [steps[i].stripe_deltas[stripe.index] for i in group]
            if any(key not in deltas and key not in stripe.fetched_deltas for key in keys):
                stop = max(group.stop, group.start + MAX_PARALLEL_DELTAS)
                # A group that lost these may need this client's update to judge them.
                is_optional = any(item.sign < 0 for item in steps[stop:])
                batch = steps[group.start : stop]
                await _fetch_deltas(downloader, stripe, batch, deltas.keys(), is_optional)
            payloads = [deltas.get(key) or stripe.fetched_deltas[key] for key in keys]
            values, digest = await compute_by_size(
                values.nbytes, partial(self._apply_deltas, values, payloads, step.sign)
            )
            for key in keys:
                stripe.fetched_deltas.pop(key, None)
            if step is steps[-1]:
                expected_digest = target_digest
            elif link := self._lineage.links.get(step.result):
                expected_digest = link.stripe_weights[stripe.index]
            else:
                continue
            if digest != expected_digest:
                # The delta was verified, so the cached values were damaged in memory.
                stripe.versions.clear()
                raise VerificationError(
                    f"stripe {stripe.index} of round {step.result.round_number} has digest "
                    f"{digest.hex()} after applying a delta, expected {expected_digest.hex()}"
                )
            stripe.store_values(step.result, values)
        return values

    def _apply_deltas(
        self, values: Int32Array, deltas: Sequence[Buffer], sign: int
    ) -> tuple[Int32Array, Digest]:
        result = apply_delta(self._recipe, values, deltas[0], sign)
        create_codec(self._recipe.delta_codec).accumulate(deltas[1:], result, sign)
        result.flags.writeable = False
        return result, hash_weights(result)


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
    stripe: _Stripe,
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
        await run_concurrently(map(fetch_delta, missing[start : start + MAX_PARALLEL_DELTAS]))


async def _fetch_snapshot(
    downloader: Downloader, stripe: _Stripe, version: Version, download: Download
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
