"""The owner's shards, completed from the servers. A takedown may have deleted the local ones."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from roundledger.client.download.transfers import Downloader
from roundledger.protocol.added_data import AddedSpecs, get_chunk_indexes, select_local_ranges
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, contains_chunk
from roundledger.storage.dataset_shards import open_added_dataset
from roundledger.training.dataset import Dataset, DatasetChunk, PartialDataset, count_chunks

DOWNLOAD_BATCH_CHUNKS = 512


class ServedShards(Dataset):
    """Create it in the event loop, and read it in another thread."""

    def __init__(self, local: Dataset, downloader: Downloader) -> None:
        self.spec, self.removed = local.spec, local.removed
        self._local = local
        self._downloader = downloader
        self._loop = asyncio.get_running_loop()
        self._batch = PartialDataset(self.spec)

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        if not self._batch.has_chunk(chunk_index):
            with suppress(VerificationError):
                return self._local.get_chunk(chunk_index)
            stop = min(chunk_index + DOWNLOAD_BATCH_CHUNKS, count_chunks(self.spec))
            erased = self.removed.ranges
            kept = [
                index for index in range(chunk_index, stop) if not contains_chunk(erased, index)
            ]
            self._batch = PartialDataset(self.spec)
            download = self._downloader.fill_chunks(self._batch, kept)
            asyncio.run_coroutine_threadsafe(download, self._loop).result()
        return self._batch.get_chunk(chunk_index)


def open_served_additions(
    downloader: Downloader,
    shards_path: Path | None,
    added: AddedSpecs,
    skipped_ranges: Sequence[ChunkRange],
) -> list[ServedShards]:
    """Return the added datasets, in which the chunks of `skipped_ranges` count as removed."""
    datasets = []
    for index, spec in enumerate(added, 1):
        local = open_added_dataset(shards_path, spec) if shards_path else PartialDataset(spec)
        ranges = select_local_ranges(skipped_ranges, get_chunk_indexes(index, spec))
        local.removed = RemovedChunks(ranges)
        datasets.append(ServedShards(local, downloader))
    return datasets
