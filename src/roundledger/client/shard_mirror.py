"""Reads dataset chunks from the static or S3 server on which the owner published the shards."""

import asyncio
import logging
from collections.abc import Iterator
from http import HTTPStatus

import aiohttp

from roundledger.concurrency import run_concurrently
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import PartialDataset
from roundledger.training.shards import ShardLayout

logger = logging.getLogger(__name__)

MAX_PARALLEL_READS = 16
READ_TIMEOUT_SECONDS = 5
# After a failure, so that a dead mirror does not delay every round by a timeout.
RETRY_DELAY_SECONDS = 300


class ShardMirror:
    def __init__(self, url: str, layout: ShardLayout) -> None:
        self._url = url.rstrip("/")
        self._layout = layout
        self._retry_time = 0.0

    def cancel_retry_delay(self) -> None:
        self._retry_time = 0.0

    async def add_chunks(self, dataset: PartialDataset, chunk_indexes: list[int]) -> list[int]:
        """Add chunks until a read fails. Return the indexes of the rest, for the aggregators."""
        loop, indexes = asyncio.get_running_loop(), iter(chunk_indexes)
        if not chunk_indexes or loop.time() < self._retry_time:
            return chunk_indexes
        timeout = aiohttp.ClientTimeout(total=READ_TIMEOUT_SECONDS)
        try:
            async with aiohttp.ClientSession(
                timeout=timeout, trust_env=True, auto_decompress=False
            ) as session:
                await run_concurrently(
                    self._read_records(session, dataset, indexes) for _ in range(MAX_PARALLEL_READS)
                )
        except (aiohttp.ClientError, TimeoutError, EOFError, VerificationError) as error:
            self._retry_time = loop.time() + RETRY_DELAY_SECONDS
            logger.warning("cannot read the dataset from %r: %r", self._url, error)
        return [index for index in chunk_indexes if not dataset.has_chunk(index)]

    async def _read_records(
        self, session: aiohttp.ClientSession, dataset: PartialDataset, indexes: Iterator[int]
    ) -> None:
        for index in indexes:
            name, offsets = self._layout.locate_record(index)
            headers = {"Range": f"bytes={offsets[0]}-{offsets[-1]}", "Accept-Encoding": "identity"}
            async with session.get(f"{self._url}/{name}", headers=headers) as response:
                if response.status != HTTPStatus.PARTIAL_CONTENT:
                    raise VerificationError(f"a range of {name} has HTTP status {response.status}")
                record = await response.content.readexactly(len(offsets))
            dataset.add_chunk(self._layout.verify_record(index, record))
