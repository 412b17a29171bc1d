"""Parallel, resumable, verified downloads of immutable objects from the aggregators."""

import asyncio
import copy
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec import structs

from roundledger.client.call_schedule import STALL_TIMEOUT_MS, compute_backoff_ms
from roundledger.client.session import Session
from roundledger.client.shard_mirror import ShardMirror
from roundledger.concurrency import compute_by_size, get_monotonic_ms, run_concurrently
from roundledger.network.bandwidth import MIN_CHUNK_BYTES, BandwidthLimit
from roundledger.protocol.api import stripes
from roundledger.protocol.api.stripes import ByteRange, ObjectRead, WholeObjectRange
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import DatasetSpec, Recipe
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole
from roundledger.protocol.takedowns import RemovedChunks, list_range_indexes
from roundledger.training.dataset import (
    DatasetChunk,
    PartialDataset,
    WholeDataset,
    count_chunks,
    verify_text,
)
from roundledger.training.layout import get_delta_bytes, get_weights_bytes
from roundledger.training.shards import ShardLayout

MAX_RANGE_BYTES = 1024 * 1024
# An interrupted download loses only the ranges in flight, so small snapshots are split as well.
MIN_SNAPSHOT_RANGE_BYTES = 16 * 1024
MIN_SNAPSHOT_RANGE_COUNT = 32
MAX_PARALLEL_RANGES_PER_OBJECT = 3
MAX_PARALLEL_REQUESTS = 8
MAX_INTERRUPTED_DELTAS = 2 * MAX_PARALLEL_REQUESTS
FIRST_HEDGE_ROUND_FRACTION = 1 / 10
# The kernel receives a reply at the link's speed, so under a download limit a request is for at
# most this much of the limit.
LIMITED_REQUEST_SECONDS = 0.25


@dataclass
class Download:
    """The progress of one object. Pass it to `Downloader.complete_download` again to resume."""

    endpoint: Endpoint[ObjectRead, ByteRange]
    request: ObjectRead
    total_bytes: int
    range_bytes: int = MAX_RANGE_BYTES
    # Unverified bytes by offset.
    ranges: dict[int, memoryview] = field(default_factory=dict)
    # The requests in flight, by offset.
    range_tasks: dict[int, asyncio.Task[None]] = field(default_factory=dict)

    def merge_ranges(self, min_bytes: int) -> None:
        """Before any transfer, multiply `range_bytes` to reach `min_bytes` or `MAX_RANGE_BYTES`."""
        factor = min(-(-min_bytes // self.range_bytes), MAX_RANGE_BYTES // self.range_bytes)
        self.range_bytes *= max(1, factor)

    def fill_ranges(self, data: memoryview) -> None:
        """Take the whole object, and end the requests in flight."""
        offsets = range(0, self.total_bytes, self.range_bytes)
        self.ranges = {offset: data[offset : offset + self.range_bytes] for offset in offsets}
        for task in self.range_tasks.values():
            task.cancel()

    def assemble_ranges(self) -> Buffer:
        """Return the verified object."""
        parts = [self.ranges[offset] for offset in sorted(self.ranges)]
        data: Buffer = parts[0] if len(parts) == 1 else b"".join(parts)
        if hash_object(data) != self.request.digest:
            raise VerificationError(
                f"{self.endpoint.name} of stripe_index={self.request.stripe_index}, round_number="
                f"{self.request.round_number} does not match digest {self.request.digest.hex()}"
            )
        return data


def plan_weights(recipe: Recipe, stripe_index: int, round_number: int, digest: Digest) -> Download:
    """Return an empty download of one stripe of the weights that `round_number` produced."""
    total_bytes = get_weights_bytes(recipe, stripe_index)
    range_bytes = max(MIN_SNAPSHOT_RANGE_BYTES, total_bytes // MIN_SNAPSHOT_RANGE_COUNT)
    request = ObjectRead(stripe_index, RoundNumber(round_number), digest)
    return Download(stripes.GET_WEIGHTS, request, total_bytes, min(range_bytes, MAX_RANGE_BYTES))


class Downloader:
    """Raises `NotFoundError` if no aggregator that answers holds the object.

    Inside a `with` block, the ranges in flight outlive a cancelled call, and a later call for the
    same object uses them. Otherwise a slow link would lose its progress at every new round.
    """

    def __init__(
        self, session: Session, manifest: Manifest, download_limit: BandwidthLimit | None = None
    ) -> None:
        """`download_limit` is that of the session's transport, which the dataset mirror shares."""
        self.session = session
        self.manifest = manifest
        self._recipe = recipe = manifest.recipe
        self._mirror = None
        if recipe.shards and recipe.shards.url:
            self._mirror = ShardMirror(
                recipe.shards.url, ShardLayout(recipe.dataset, recipe.shards), download_limit
            )
        self._request_permits = asyncio.Semaphore(MAX_PARALLEL_REQUESTS)
        self._download_limit = download_limit
        # The owner can amend it.
        self.round_ms = manifest.policy.round_ms
        self._keeps_ranges = False
        self._range_tasks: dict[asyncio.Task[None], asyncio.TimerHandle | None] = {}
        # By digest, oldest first.
        self._interrupted_deltas: dict[Digest, Download] = {}

    def __enter__(self) -> None:
        self._keeps_ranges = True

    def __exit__(self, *exception_info: object) -> None:
        self._keeps_ranges = False
        for task in self._range_tasks:
            task.cancel()

    def plan_weights(self, stripe_index: int, round_number: int, digest: Digest) -> Download:
        return plan_weights(self._recipe, stripe_index, round_number, digest)

    async def fetch_delta(
        self, stripe_index: int, round_number: int, digest: Digest, *, is_optional: bool = False
    ) -> Buffer:
        """With `is_optional`, failures for `STALL_TIMEOUT_MS` end in `NotFoundError`."""
        session = self.session
        if is_optional and session.retry_timeout_ms is None:
            session = copy.copy(session)
            session.retry_timeout_ms = STALL_TIMEOUT_MS
        request = ObjectRead(stripe_index, RoundNumber(round_number), digest)
        interrupted, total_bytes = (
            self._interrupted_deltas,
            get_delta_bytes(self._recipe, stripe_index),
        )
        download = interrupted.pop(digest, None) or Download(
            stripes.GET_DELTA, request, total_bytes
        )
        try:
            return await self.complete_download(download, session)
        except UnavailableError as error:
            if session is self.session:
                raise
            raise NotFoundError(str(error)) from error
        except asyncio.CancelledError:
            interrupted[digest] = download
            if len(interrupted) > MAX_INTERRUPTED_DELTAS:
                del interrupted[next(iter(interrupted))]
            raise

    async def fill_dataset(self, dataset: PartialDataset, byte_ranges: Iterable[range]) -> None:
        """Add to `dataset` the chunks of `byte_ranges` that it lacks."""
        await self.fill_chunks(dataset, dataset.list_missing_chunks(byte_ranges))

    async def fetch_text(self, spec: DatasetSpec, removed: RemovedChunks) -> WholeDataset:
        """Return a whole dataset, with zeros for the chunks of `removed`."""
        chunks, text = PartialDataset(spec), bytearray(spec.byte_count)
        indexes = set(range(count_chunks(spec))).difference(list_range_indexes(removed.ranges))
        await self.fill_chunks(chunks, indexes)
        for index in indexes:
            offset = index * spec.chunk_bytes
            text[offset : offset + spec.chunk_bytes] = chunks.get_chunk(index).data
        return verify_text(spec, bytes(text), removed)

    async def fill_chunks(self, dataset: PartialDataset, chunk_indexes: Iterable[int]) -> None:
        """If the aggregators lack a chunk, wait out an outage of the mirror, its only source."""
        indexes, mirror = sorted(set(chunk_indexes)), self._mirror
        timeout_ms = self.session.retry_timeout_ms
        timeout_ms = STALL_TIMEOUT_MS if timeout_ms is None else timeout_ms
        progress_ms, failed_count = 0, 0
        not_found_counts, endpoint_name = (
            self.session.not_found_counts,
            stripes.GET_DATASET_CHUNK.name,
        )
        while indexes := [index for index in indexes if not dataset.has_chunk(index)]:
            outage = refusal = None
            if mirror:
                indexes = await mirror.add_chunks(dataset, indexes)
                outage, refusal = mirror.outage, mirror.refusal  # A parallel read may reset them.
            not_found_count = not_found_counts[endpoint_name]
            try:
                await self._fetch_chunks(dataset, indexes)
                return
            except asyncio.CancelledError:
                # Every round may end before a silent aggregator's timeout lets `not_found` through.
                is_refused = not_found_counts[endpoint_name] > not_found_count
                if mirror and is_refused and not any(map(dataset.has_chunk, indexes)):
                    mirror.cancel_retry_delay()
                raise
            except NotFoundError as error:
                if mirror:
                    mirror.cancel_retry_delay()
                if refusal:
                    error.args = (f"{error}, and the dataset mirror fails: {refusal}",)
                if not outage:
                    raise
                if len(indexes) != failed_count:
                    progress_ms, failed_count = get_monotonic_ms(), len(indexes)
                if (elapsed_ms := get_monotonic_ms() - progress_ms) >= timeout_ms:
                    raise UnavailableError(f"the dataset mirror fails: {outage}") from error
            await asyncio.sleep(compute_backoff_ms(elapsed_ms) / 1000)

    async def _fetch_chunks(self, dataset: PartialDataset, missing_indexes: list[int]) -> None:
        names = list(map(NodeRole.AGGREGATOR.format_name, range(self.manifest.aggregator_count)))
        chunk_indexes = iter(missing_indexes)

        async def fetch_chunks() -> None:
            for chunk_index in chunk_indexes:
                await fetch_chunk(self.session, names, dataset, chunk_index)

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_indexes))
        await run_concurrently(fetch_chunks() for _ in range(worker_count))

    async def complete_download(self, download: Download, session: Session | None = None) -> Buffer:
        """Fetch the missing ranges from the stripe's group, and return the verified object."""
        group_names = self.manifest.list_group_names(download.request.stripe_index)
        try:
            return await self._download_from(session or self.session, group_names, download)
        except VerificationError as error:
            mismatch = error
        # The digest does not tell which source sent wrong bytes, so ask each one alone.
        session = Session(self.session.transport, (), self.session.random, retry_timeout_ms=0)
        for node_name in group_names:
            download.ranges = {}
            try:
                return await self._download_from(session, [node_name], download)
            except (VerificationError, NotFoundError, UnavailableError):
                self.session.suspect_node(node_name)
        download.ranges = {}
        raise mismatch

    def _compute_first_hedge_ms(self, session: Session, download: Download) -> float | None:
        """All hosts fetch their first delta at once, and none has measured a latency yet.

        Early hedges would double that load. Uploads have already shown which nodes are down.
        """
        is_delta = download.endpoint is stripes.GET_DELTA
        if is_delta and not session.estimate_slow_latency_ms(download.endpoint.name):
            return FIRST_HEDGE_ROUND_FRACTION * self.round_ms
        return None

    async def _download_from(
        self, session: Session, node_names: Sequence[str], download: Download
    ) -> Buffer:
        all_offsets = range(0, download.total_bytes, download.range_bytes)
        missing_offsets = [offset for offset in all_offsets if offset not in download.ranges]
        offsets = iter(missing_offsets)

        async def fetch_part(offset: int, byte_count: int, rotation: int) -> memoryview:
            request = download.request
            if byte_count < download.total_bytes:
                request = structs.replace(request, offset=offset, max_bytes=byte_count)
            reply = await session.call(
                node_names,
                download.endpoint,
                request,
                hedge_ms=self._compute_first_hedge_ms(session, download),
                rotation=rotation,
                verify_reply=partial(_verify_length, byte_count),
            )
            if isinstance(reply, WholeObjectRange) and reply.total_bytes == download.total_bytes:
                download.fill_ranges(reply.whole_data)
                raise asyncio.CancelledError  # This task is one of those that it has cancelled.
            return reply.data

        async def fetch_range(offset: int, rotation: int) -> None:
            stop = min(offset + download.range_bytes, download.total_bytes)
            part_bytes = download.range_bytes
            if limit := self._download_limit:
                part_bytes = int(limit.bytes_per_second * LIMITED_REQUEST_SECONDS)
                part_bytes = max(MIN_CHUNK_BYTES, part_bytes)
            parts = [
                await fetch_part(start, min(part_bytes, stop - start), rotation)
                for start in range(offset, stop, part_bytes)
            ]
            download.ranges[offset] = parts[0] if len(parts) == 1 else memoryview(b"".join(parts))

        async def fetch_ranges(worker_index: int) -> None:
            """Each worker prefers its own source, so faster sources serve more ranges."""
            for offset in offsets:
                while offset not in download.ranges:
                    task = download.range_tasks.get(offset)
                    if task is None or task.done():
                        await self._request_permits.acquire()
                        task = asyncio.create_task(fetch_range(offset, worker_index))
                        task.add_done_callback(self._finish_range_task)
                        download.range_tasks[offset] = task
                    await self._wait_for_range(task)
                download.range_tasks.pop(offset, None)

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_offsets))
        await run_concurrently(map(fetch_ranges, range(worker_count)))
        return await compute_by_size(download.total_bytes, download.assemble_ranges)

    async def _wait_for_range(self, task: asyncio.Task[None]) -> None:
        if grace_timer := self._range_tasks.get(task):
            grace_timer.cancel()
        self._range_tasks[task] = None
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            if self._keeps_ranges and not task.done():
                loop = asyncio.get_running_loop()
                self._range_tasks[task] = loop.call_later(self.round_ms / 1000, task.cancel)
            else:
                task.cancel()
            raise
        if not task.cancelled():
            task.result()

    def _finish_range_task(self, task: asyncio.Task[None]) -> None:
        self._request_permits.release()
        if grace_timer := self._range_tasks.pop(task):
            grace_timer.cancel()
        if not task.cancelled():
            task.exception()  # Nobody may be waiting for it.


def _verify_length(expected_bytes: int, reply: ByteRange) -> None:
    if len(reply.data) != expected_bytes:
        raise VerificationError(f"range has {len(reply.data)} bytes, expected {expected_bytes}")


async def fetch_chunk(
    session: Session, node_names: list[str], dataset: PartialDataset, chunk_index: int
) -> None:
    """Add one chunk to `dataset`, from any of the aggregators `node_names`."""
    await session.call(
        node_names,
        stripes.GET_DATASET_CHUNK,
        stripes.DatasetRead(dataset.spec.root, chunk_index),
        verify_reply=partial(_add_chunk, dataset, chunk_index),
    )


def _add_chunk(dataset: PartialDataset, chunk_index: int, reply: ByteRange) -> None:
    chunk = decode(reply.data, DatasetChunk)
    if chunk.proof.leaf_index != chunk_index:
        raise VerificationError(f"received chunk {chunk.proof.leaf_index}, expected {chunk_index}")
    dataset.add_chunk(chunk)
