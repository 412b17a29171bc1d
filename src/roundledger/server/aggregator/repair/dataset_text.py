"""Restores a text dataset whose file is missing or damaged."""

import asyncio
from contextlib import suppress

from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.takedowns import RemovedChunks, contains_chunk
from roundledger.server.aggregator.repair.dataset_shards import BATCH_CHUNKS, fetch_peer_chunks
from roundledger.server.node import NodeContext
from roundledger.storage.local_files import read_file
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.dataset import (
    Dataset,
    PartialDataset,
    WholeDataset,
    count_chunks,
    verify_text,
)


async def obtain_text(
    context: NodeContext, stored: StoredDataset, loaded: Dataset, removed: RemovedChunks
) -> bytes:
    """Return the verified text from memory, the file or the other aggregators."""
    spec = loaded.spec
    with suppress(VerificationError):
        if isinstance(loaded, WholeDataset):
            return (await asyncio.to_thread(verify_text, spec, loaded.text, removed)).text
    # Perhaps only the list of removed chunks is damaged.
    with suppress(ConfigurationError, VerificationError):
        data = await asyncio.to_thread(read_file, stored.text_path, spec.byte_count)
        return (await asyncio.to_thread(verify_text, spec, data, removed)).text
    text, indexes = bytearray(spec.byte_count), range(count_chunks(spec))
    for start in indexes[::BATCH_CHUNKS]:
        batch, fetched = indexes[start : start + BATCH_CHUNKS], PartialDataset(spec)
        kept = [index for index in batch if not contains_chunk(removed.ranges, index)]
        await fetch_peer_chunks(context, fetched, kept)
        for index in kept:
            if not fetched.has_chunk(index):
                raise VerificationError(
                    f"no reachable aggregator has chunk_index={index}; copy the file from a backup"
                )
            offset = index * spec.chunk_bytes
            text[offset : offset + spec.chunk_bytes] = fetched.get_chunk(index).data
    return (await asyncio.to_thread(verify_text, spec, bytes(text), removed)).text
