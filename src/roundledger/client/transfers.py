"""Parallel, resumable, verified downloads of immutable objects from the aggregators."""

import asyncio
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec import structs

from roundledger.client.session import Session
from roundledger.concurrency import compute_by_size, run_concurrently
from roundledger.protocol.api import stripes
from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole
from roundledger.training.dataset import DatasetChunk, PartialDataset
from roundledger.training.layout import get_delta_bytes, get_weights_bytes

MAX_RANGE_BYTES = 1024 * 1024
# An interrupted download loses only the ranges in flight, so small snapshots are split as well.
MIN_SNAPSHOT_RANGE_BYTES = 16 * 1024
MIN_SNAPSHOT_RANGE_COUNT = 32
MAX_PARALLEL_RANGES_PER_OBJECT = 3
MAX_PARALLEL_REQUESTS = 8


@dataclass
class Download:
    """The progress of one object. Pass it to `Downloader.complete_download` again to resume."""

    endpoint: Endpoint[ObjectRead, ByteRange]
    request: ObjectRead
    total_bytes: int
    range_bytes: int = MAX_RANGE_BYTES
    # Unverified bytes by offset.
    ranges: dict[int, memoryview] = field(default_factory=dict)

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


class Downloader:
    """Raises `NotFoundError` if no aggregator that answers holds the object."""

    def __init__(self, session: Session, manifest: Manifest) -> None:
        self.session = session
        self.manifest = manifest
        self._recipe = manifest.recipe
        self._request_permits = asyncio.Semaphore(MAX_PARALLEL_REQUESTS)

    def plan_weights(self, stripe_index: int, round_number: int, digest: Digest) -> Download:
        """Return an empty download of one stripe of the weights that `round_number` produced."""
        total_bytes = get_weights_bytes(self._recipe, stripe_index)
        range_bytes = max(MIN_SNAPSHOT_RANGE_BYTES, total_bytes // MIN_SNAPSHOT_RANGE_COUNT)
        request = ObjectRead(stripe_index, round_number, digest)
        return Download(
            stripes.GET_WEIGHTS, request, total_bytes, min(range_bytes, MAX_RANGE_BYTES)
        )

    async def fetch_delta(self, stripe_index: int, round_number: int, digest: Digest) -> Buffer:
        request = ObjectRead(stripe_index, round_number, digest)
        download = Download(stripes.GET_DELTA, request, get_delta_bytes(self._recipe, stripe_index))
        return await self.complete_download(download)

    async def fill_dataset(self, dataset: PartialDataset, byte_ranges: Iterable[range]) -> None:
        """Add to `dataset` the chunks of `byte_ranges` that it lacks."""
        missing_indexes = dataset.list_missing_chunks(byte_ranges)
        if not missing_indexes:
            return
        names = list(map(NodeRole.AGGREGATOR.format_name, range(self.manifest.aggregator_count)))
        chunk_indexes = iter(missing_indexes)

        async def fetch_chunks() -> None:
            for chunk_index in chunk_indexes:
                await self.session.call(
                    names,
                    stripes.GET_DATASET_CHUNK,
                    stripes.DatasetRead(dataset.spec.root, chunk_index),
                    verify_reply=partial(_add_chunk, dataset, chunk_index),
                )

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_indexes))
        await run_concurrently(fetch_chunks() for _ in range(worker_count))

    async def complete_download(self, download: Download) -> Buffer:
        """Fetch the missing ranges from the stripe's group, and return the verified object."""
        group_names = self.manifest.list_group_names(download.request.stripe_index)
        try:
            return await self._download_from(self.session, group_names, download)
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

    async def _download_from(
        self, session: Session, node_names: Sequence[str], download: Download
    ) -> Buffer:
        all_offsets = range(0, download.total_bytes, download.range_bytes)
        missing_offsets = [offset for offset in all_offsets if offset not in download.ranges]
        offsets = iter(missing_offsets)

        async def fetch_ranges(worker_index: int) -> None:
            """Each worker prefers its own source, so faster sources serve more ranges."""
            for offset in offsets:
                byte_count = min(download.range_bytes, download.total_bytes - offset)
                request = download.request
                if byte_count < download.total_bytes:
                    request = structs.replace(request, offset=offset, max_bytes=byte_count)
                async with self._request_permits:
                    reply = await session.call(
                        node_names,
                        download.endpoint,
                        request,
                        rotation=worker_index,
                        verify_reply=partial(_verify_length, byte_count),
                    )
                download.ranges[offset] = reply.data

        worker_count = min(MAX_PARALLEL_RANGES_PER_OBJECT, len(missing_offsets))
        await run_concurrently(map(fetch_ranges, range(worker_count)))
        return await compute_by_size(download.total_bytes, download.assemble_ranges)


def _verify_length(expected_bytes: int, reply: ByteRange) -> None:
    if len(reply.data) != expected_bytes:
        raise VerificationError(f"range has {len(reply.data)} bytes, expected {expected_bytes}")


def _add_chunk(dataset: PartialDataset, chunk_index: int, reply: ByteRange) -> None:
    chunk = decode(reply.data, DatasetChunk)
    if chunk.proof.leaf_index != chunk_index:
        raise VerificationError(f"received chunk {chunk.proof.leaf_index}, expected {chunk_index}")
    dataset.add_chunk(chunk)
