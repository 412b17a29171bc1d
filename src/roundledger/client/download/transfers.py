"""Parallel, resumable, verified downloads of immutable objects from the mirror or the group."""

import asyncio
import copy
from collections.abc import Iterable
from functools import partial

from msgspec import structs

from roundledger.client.calls.call_schedule import STALL_TIMEOUT_MS, compute_backoff_ms
from roundledger.client.calls.groups import GroupTransport, call_group, list_group_names
from roundledger.client.calls.session import Session
from roundledger.client.download.downloads import MAX_RANGE_BYTES
from roundledger.client.download.downloads import Download as Download
from roundledger.client.download.mirror import MAX_PARALLEL_OBJECTS, MirrorClient
from roundledger.client.download.shard_mirror import ShardMirror
from roundledger.client.download.transfer_tasks import TransferTasks
from roundledger.concurrency import compute_by_size, get_monotonic_ms, run_concurrently
from roundledger.network.bandwidth import MIN_CHUNK_BYTES, BandwidthLimit
from roundledger.protocol.api import stripes
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.mirror import DeltaLookup, MirrorObject, WeightsLookup
from roundledger.protocol.api.stripes import ByteRange, ObjectRead, WholeObjectRange
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.errors import DecodingError, VerificationError
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import WEIGHT_BYTES, DatasetSpec, Recipe
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Transport
from roundledger.protocol.takedowns import RemovedChunks, list_range_indexes
from roundledger.training.aggregation import serialize_weights
from roundledger.training.dataset import (
    DatasetChunk,
    PartialDataset,
    WholeDataset,
    count_chunks,
    verify_text,
)
from roundledger.training.layout import get_delta_bytes, get_weights_bytes
from roundledger.training.shards import ShardLayout
from roundledger.training.weight_coding import decode_weights

# An interrupted download loses only the ranges in flight, so small snapshots are split as well.
MIN_SNAPSHOT_RANGE_BYTES = 16 * 1024
MIN_SNAPSHOT_RANGE_COUNT = 32
MAX_PARALLEL_RANGES_PER_OBJECT = 3
MAX_PARALLEL_REQUESTS = 8
MAX_INTERRUPTED_DELTAS = 2 * MAX_PARALLEL_REQUESTS
# A mirror bills each request.
MAX_MIRROR_REQUEST_BYTES = 32 * 1024 * 1024
# How long after a round's deadline its deltas are awaited, as a share of the round.
PREFETCH_ROUND_FRACTION = 1 / 4
FIRST_HEDGE_ROUND_FRACTION = 1 / 10
# The kernel receives a reply at the link's speed, so under a download limit a request is for at
# most this much of the limit.
LIMITED_REQUEST_SECONDS = 0.25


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
        self._shard_mirror = None
        if recipe.shards and recipe.shards.url:
            self._shard_mirror = ShardMirror(
                recipe.shards.url, ShardLayout(recipe.dataset, recipe.shards), download_limit
            )
        self._request_permits = asyncio.Semaphore(MAX_PARALLEL_REQUESTS)
        self._download_limit = download_limit
        # The owner can amend it.
        self.round_ms = manifest.policy.round_ms
        self._mirror = MirrorClient(manifest)
        self._tasks = TransferTasks()
        # By digest, oldest first: the deltas that were prefetched, or whose call was cancelled.
        self._interrupted_deltas: dict[Digest, Download] = {}
        # With its round number.
        self._prefetch: tuple[int, asyncio.Task[None]] | None = None

    def __enter__(self) -> None:
        self._tasks.keeps_tasks = True

    def __exit__(self, *exception_info: object) -> None:
        self._tasks.keeps_tasks = False
        self._tasks.cancel_tasks()

    async def find_mirrored_round(self, stripe_index: int, round_number: int) -> int | None:
        """Return the final round nearest to `round_number` whose weights the mirror has."""
        lookup = WeightsLookup(stripe_index, RoundNumber(round_number))
        location = await self._mirror.locate_objects(self.session, lookup)
        return location.round_number if location else None

    def prefetch_deltas(self, round_number: int, delay_ms: float) -> None:
        """After `delay_ms`, download from the mirror what the round's commit will probably name."""
        if self._prefetch:
            self._prefetch[1].cancel()
        if self._mirror.is_known and self._tasks.keeps_tasks:
            task = self._tasks.create_task(self._prefetch_deltas(round_number, delay_ms))
            self._prefetch = round_number, task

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
        if self._prefetch and self._prefetch[0] <= round_number:
            self._prefetch[1].cancel()
        download = self._take_delta(stripe_index, round_number, digest)
        try:
            return await self.complete_download(download, session)
        except UnavailableError as error:
            if session is self.session:
                raise
            raise NotFoundError(str(error)) from error
        except asyncio.CancelledError:
            self._keep_delta(download)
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
        indexes, mirror = sorted(set(chunk_indexes)), self._shard_mirror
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
        chunk_indexes = iter(missing_indexes)

        async def fetch_chunks() -> None:
            for chunk_index in chunk_indexes:
                nodes = GroupTransport(
                    self.session, self.manifest, range(self._recipe.stripe_count)
                )
                await fetch_chunk(self.session, sorted(nodes.names), dataset, chunk_index, nodes)

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_indexes))
        await run_concurrently(fetch_chunks() for _ in range(worker_count))

    async def complete_download(self, download: Download, session: Session | None = None) -> Buffer:
        """Fetch the missing ranges from the mirror or the group. Return the verified object."""
        await self._download_from_mirror(session or self.session, download)
        try:
            return await self._download_from(session or self.session, None, download)
        except VerificationError as error:
            mismatch = error
        # The digest does not tell which source sent wrong bytes, so ask each one alone.
        session = Session(self.session.transport, (), self.session.random, retry_timeout_ms=0)
        for node_name in list_group_names(
            self.session, self.manifest, download.request.stripe_index
        ):
            download.ranges = {}
            try:
                return await self._download_from(session, node_name, download)
            except (VerificationError, NotFoundError, UnavailableError):
                self.session.suspect_node(node_name)
        download.ranges = {}
        raise mismatch

    def _take_delta(self, stripe_index: int, round_number: int, digest: Digest) -> Download:
        request = ObjectRead(stripe_index, RoundNumber(round_number), digest)
        download = self._interrupted_deltas.pop(digest, None)
        return download or Download(
            stripes.GET_DELTA, request, get_delta_bytes(self._recipe, stripe_index)
        )

    def _keep_delta(self, download: Download) -> None:
        interrupted = self._interrupted_deltas
        interrupted[download.request.digest] = download
        if len(interrupted) > max(MAX_INTERRUPTED_DELTAS, self._recipe.stripe_count):
            del interrupted[next(iter(interrupted))]

    async def _prefetch_deltas(self, round_number: int, delay_ms: float) -> None:
        await asyncio.sleep(delay_ms / 1000)
        stripe_indexes = iter(range(self._recipe.stripe_count))
        wait_ms = min(MAX_WAIT_MS, int(PREFETCH_ROUND_FRACTION * self.round_ms))

        # A prefetch has no hedge, so it must not hold the permits of a load.
        permits = asyncio.Semaphore(MAX_PARALLEL_OBJECTS)

        async def prefetch_stripes() -> None:
            for index in stripe_indexes:
                lookup = DeltaLookup(index, RoundNumber(round_number), wait_ms=wait_ms)
                if location := await self._mirror.locate_objects(self.session, lookup):
                    download = self._take_delta(index, round_number, location.objects[0].digest)
                    download.location = location
                    self._keep_delta(download)
                    for span, item in _list_mirror_parts(download):
                        task = await self._start_mirror_part(
                            self.session, download, span, item, permits
                        )
                        if task:  # No load may ever claim it.
                            self._tasks.cancel_later(task, self.round_ms)

        await run_concurrently(prefetch_stripes() for _ in range(MAX_PARALLEL_OBJECTS))

    async def _download_from_mirror(self, session: Session, download: Download) -> None:
        """Fill the ranges that the mirror has, each from the aggregators if that is faster."""
        mirror, request = self._mirror, download.request
        fields = request.stripe_index, request.round_number
        if not download.list_missing(range(download.total_bytes)):
            return
        if download.endpoint is stripes.GET_WEIGHTS:
            download.location = await mirror.locate_objects(self.session, WeightsLookup(*fields))
        elif download.endpoint is stripes.GET_DELTA and not download.location:
            lookup = DeltaLookup(*fields, request.digest)
            download.location = await mirror.locate_objects(self.session, lookup)
        parts = _list_mirror_parts(download)
        pending = iter(parts)

        async def fetch_parts() -> None:
            for span, item in pending:
                fetch_directly = partial(self._fetch_ranges, session, None, download, span)
                if task := await self._start_mirror_part(
                    session, download, span, item, mirror.permits
                ):
                    wait_for_task = partial(self._tasks.wait_for_task, task, self.round_ms)
                    await mirror.hedge_transfer(wait_for_task, fetch_directly, item.byte_count)
                    download.mirror_tasks.pop(span.start, task).cancel()
                await fetch_directly()

        await run_concurrently(fetch_parts() for _ in parts[:MAX_PARALLEL_OBJECTS])

    async def _start_mirror_part(
        self,
        session: Session,
        download: Download,
        span: range,
        item: MirrorObject,
        permits: asyncio.Semaphore,
    ) -> asyncio.Task[None] | None:
        """Return the transfer of `item`, which fills the bytes `span` unless it fails."""

        async def read_part(url: str) -> None:
            request_bytes = self._limit_request_bytes(MAX_MIRROR_REQUEST_BYTES)
            data = await self._mirror.read_object(session, url, item, request_bytes)
            if data and download.endpoint is stripes.GET_WEIGHTS:
                decode_part = partial(decode_weights, data, len(span) // WEIGHT_BYTES)
                try:
                    data = serialize_weights(await compute_by_size(len(span), decode_part))
                except DecodingError as error:
                    self._mirror.record_failure(f"{item.name}: {error}")
                    return
            if data and len(data) == len(span):
                download.fill_ranges(data, span.start)

        task, mirror = download.mirror_tasks.get(span.start), self._mirror
        if task and not task.done():
            return task
        if not (download.list_missing(span) and download.location and download.location.url):
            return None
        url = download.location.url
        await permits.acquire()
        if mirror.is_bypassed:
            permits.release()
            return None
        task = download.mirror_tasks[span.start] = self._tasks.create_task(read_part(url))
        task.add_done_callback(lambda _: permits.release())
        return task

    def _limit_request_bytes(self, max_bytes: int) -> int:
        if (limit := self._download_limit) is None:
            return max_bytes
        return max(MIN_CHUNK_BYTES, int(limit.bytes_per_second * LIMITED_REQUEST_SECONDS))

    def _compute_first_hedge_ms(self, session: Session, download: Download) -> float | None:
        """All hosts fetch the initial weights and their first delta at once.

        None has measured a latency yet, and early hedges would multiply that load.
        """
        is_shared = download.endpoint is stripes.GET_DELTA or download.request.round_number == 0
        if is_shared and not session.estimate_slow_latency_ms(download.endpoint.name):
            return FIRST_HEDGE_ROUND_FRACTION * self.round_ms
        return None

    async def _download_from(
        self, session: Session, node_name: str | None, download: Download
    ) -> Buffer:
        await self._fetch_ranges(session, node_name, download, range(download.total_bytes))
        return await compute_by_size(download.total_bytes, download.assemble_ranges)

    async def _fetch_ranges(
        self, session: Session, node_name: str | None, download: Download, span: range
    ) -> None:
        """Ask `node_name`, or without one the stripe's group."""
        stripe_index = download.request.stripe_index
        call = partial(call_group, self.session, self.manifest, stripe_index, caller=session)
        call = partial(session.call, [node_name]) if node_name else call
        missing_offsets = download.list_missing(span)
        offsets = iter(missing_offsets)

        async def fetch_part(offset: int, byte_count: int, rotation: int) -> memoryview:
            request = download.request
            if byte_count < download.total_bytes:
                request = structs.replace(request, offset=offset, max_bytes=byte_count)
            reply: ByteRange = await call(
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
            part_bytes = self._limit_request_bytes(download.range_bytes)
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
                        task = self._tasks.create_task(fetch_range(offset, worker_index))
                        task.add_done_callback(lambda _: self._request_permits.release())
                        download.range_tasks[offset] = task
                    await self._tasks.wait_for_task(task, self.round_ms)
                download.range_tasks.pop(offset, None)

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_offsets))
        await run_concurrently(map(fetch_ranges, range(worker_count)))


def _list_mirror_parts(download: Download) -> list[tuple[range, MirrorObject]]:
    """Return the mirror's objects with the bytes that each fills, or none if they do not fit."""
    location, total_bytes = download.location, download.total_bytes
    if location is None or location.round_number != download.request.round_number:
        return []
    part_bytes = WEIGHT_BYTES * location.part_parameter_count or total_bytes
    starts = range(0, total_bytes, part_bytes)
    if len(starts) != len(location.objects) or (
        len(starts) > 1 and part_bytes % download.range_bytes
    ):
        return []
    # Compact weights exceed the plain ones by less than this.
    if any(item.byte_count > 2 * min(part_bytes, total_bytes) + 1024 for item in location.objects):
        return []
    return [
        (range(start, min(total_bytes, start + part_bytes)), item)
        for start, item in zip(starts, location.objects, strict=True)
    ]


def _verify_length(expected_bytes: int, reply: ByteRange) -> None:
    if len(reply.data) != expected_bytes:
        raise VerificationError(f"range has {len(reply.data)} bytes, expected {expected_bytes}")


async def fetch_chunk(
    session: Session,
    node_names: list[str],
    dataset: PartialDataset,
    chunk_index: int,
    transport: Transport | None = None,
) -> None:
    """Add one chunk to `dataset`, from any of the aggregators `node_names`."""
    spec, leaf_index = dataset.locate_chunk(chunk_index)
    await session.call(
        node_names,
        stripes.GET_DATASET_CHUNK,
        stripes.DatasetRead(spec.root, leaf_index),
        verify_reply=partial(_add_chunk, dataset, chunk_index),
        transport=transport,
    )


def _add_chunk(dataset: PartialDataset, chunk_index: int, reply: ByteRange) -> None:
    dataset.set_chunk(chunk_index, decode(reply.data, DatasetChunk))
