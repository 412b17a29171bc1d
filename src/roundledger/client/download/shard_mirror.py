"""Reads dataset chunks from the static or S3 server on which the owner published the shards."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterator
from http import HTTPStatus

import aiohttp

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.network.bandwidth import BandwidthLimit
from roundledger.network.http_client import EXCHANGE_ERRORS, Exchange, create_session
from roundledger.protocol.added_data import ADDED_SHARDS
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.replies import UnavailableError
from roundledger.training.dataset import PartialDataset
from roundledger.training.shards import ShardLayout, get_added_directory_name

logger = logging.getLogger(__name__)

MAX_PARALLEL_READS = 16
READ_TIMEOUT_SECONDS = 5
# After a failure, so that a dead mirror does not delay every round by a timeout.
RETRY_DELAY_SECONDS = 300
# A round may end before the timeout, so a read that is cancelled this late is a failure too.
SLOW_READ_SECONDS = 0.5
# Some content delivery networks refuse a request without a User-Agent.
_HEADERS = {"Accept-Encoding": "identity", "User-Agent": aiohttp.http.SERVER_SOFTWARE}
_OUTAGE_STATUSES = {HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS, *range(500, 600)}


class ShardMirror:
    """The mirror is not trusted: it gets no credentials, and a redirect counts as a failure."""

    def __init__(
        self, url: str, layout: ShardLayout, download_limit: BandwidthLimit | None = None
    ) -> None:
        self._url = url.rstrip("/")
        self._layout = layout
        self._download_limit = download_limit
        self._mirrors = {layout.spec: self}
        self._retry_time = 0.0
        # Fewer after a timeout: on a slow link, parallel reads would all time out together.
        self._reader_count = MAX_PARALLEL_READS
        # The latest failure, if another attempt may succeed.
        self.outage: UnavailableError | None = None
        # The latest failure, if it needs the owner's attention instead.
        self.refusal: Exception | None = None

    def cancel_retry_delay(self) -> None:
        self._retry_time = 0.0

    async def add_chunks(self, dataset: PartialDataset, chunk_indexes: list[int]) -> list[int]:
        """Add chunks until a read fails. Return the indexes of the rest, for the aggregators."""
        indexes_by_spec = defaultdict[DatasetSpec, list[int]](list)
        for index in chunk_indexes:
            indexes_by_spec[dataset.locate_chunk(index)[0]].append(index)
        for spec, indexes in indexes_by_spec.items():
            await (mirror := self._get_mirror(spec))._read_chunks(dataset, indexes)
            if mirror.outage:  # The next dataset would wait for the same server.
                break
        return [index for index in chunk_indexes if not dataset.has_chunk(index)]

    def _get_mirror(self, spec: DatasetSpec) -> "ShardMirror":
        """The owner need not publish an added dataset, so each has its own failures."""
        if spec not in self._mirrors:
            url, layout = (
                f"{self._url}/{get_added_directory_name(spec)}",
                ShardLayout(spec, ADDED_SHARDS),
            )
            self._mirrors[spec] = ShardMirror(url, layout, self._download_limit)
        return self._mirrors[spec]

    async def _read_chunks(self, dataset: PartialDataset, chunk_indexes: list[int]) -> None:
        loop, indexes = asyncio.get_running_loop(), iter(chunk_indexes)
        if loop.time() < self._retry_time:
            return
        start_time, reader_count, slowest_ms = loop.time(), self._reader_count, 1

        def record_duration(duration_ms: int) -> None:
            """Only the slowest read shows what a link carries after its initial burst."""
            nonlocal slowest_ms
            slowest_ms = max(slowest_ms, duration_ms)
            record_count = int(1000 * READ_TIMEOUT_SECONDS / slowest_ms)
            self._reader_count = min(MAX_PARALLEL_READS, max(reader_count, record_count))

        try:
            async with create_session(self._url, None) as session:
                await run_concurrently(
                    self._read_records(session, dataset, indexes, record_duration)
                    for _ in range(reader_count)
                )
            self.outage = self.refusal = None
            self._reader_count = min(MAX_PARALLEL_READS, self._reader_count + 1)
            self.cancel_retry_delay()
        except (ConfigurationError, UnavailableError, VerificationError, ValueError) as error:
            self._retry_time = loop.time() + RETRY_DELAY_SECONDS
            self.outage = error if isinstance(error, UnavailableError) else None
            self.refusal = None if self.outage else error
            if self.outage and loop.time() - start_time > READ_TIMEOUT_SECONDS / 2:
                self._reader_count = max(1, reader_count // 2)
            logger.warning("cannot read the dataset from %r: %r", self._url, error)

    async def _read_records(
        self,
        session: aiohttp.ClientSession,
        dataset: PartialDataset,
        indexes: Iterator[int],
        record_duration: Callable[[int], None],
    ) -> None:
        for index in indexes:
            _, leaf_index = dataset.locate_chunk(index)
            name, offsets = self._layout.locate_record(leaf_index)
            if self._download_limit:
                await asyncio.sleep(self._download_limit.reserve_delay(len(offsets)))
            start_ms = get_monotonic_ms()
            record = await self._read_range(session, name, offsets)
            record_duration(get_monotonic_ms() - start_ms)
            dataset.set_chunk(index, self._layout.verify_record(leaf_index, record))

    async def _read_range(self, session: aiohttp.ClientSession, name: str, offsets: range) -> bytes:
        headers = _HEADERS | {"Range": f"bytes={offsets[0]}-{offsets[-1]}"}
        exchange, loop = Exchange(session, 1000 * READ_TIMEOUT_SECONDS), asyncio.get_running_loop()
        start_time = loop.time()
        try:
            # Progress does not postpone this timeout, or a trickling mirror would hold every round.
            async with asyncio.timeout(READ_TIMEOUT_SECONDS), exchange.timeout:
                response = await exchange.send_request(
                    "GET", f"{self._url}/{name}", headers, None, None
                )
                if (status := response.status) != HTTPStatus.PARTIAL_CONTENT:
                    error_type = (
                        UnavailableError if status in _OUTAGE_STATUSES else VerificationError
                    )
                    note = "; redirects are not followed" if 300 <= status < 400 else ""
                    raise error_type(f"{name}: HTTP status {status}, expected 206{note}")
                record = await exchange.read_body(len(offsets), None)
        except EXCHANGE_ERRORS as error:
            raise UnavailableError(f"{name}: {exchange.describe_failure(error)}") from error
        except asyncio.CancelledError:
            if loop.time() > start_time + SLOW_READ_SECONDS:
                self._retry_time = loop.time() + RETRY_DELAY_SECONDS
                self.outage = UnavailableError(f"{name}: no reply within {SLOW_READ_SECONDS} s")
            raise
        finally:
            exchange.release_connection()
        if len(record) != len(offsets):
            raise VerificationError(f"{name}: got {len(record)} bytes, expected {len(offsets)}")
        return record
