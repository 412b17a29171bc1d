"""An excluded chunk can hold only text that other documents share, such as a licence."""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractAsyncContextManager, contextmanager, suppress
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.owner.takedown.documents import read_signed_ranges
from roundledger.owner.takedown.excluded_data import ExcludedDataError
from roundledger.owner.takedown.fingerprints import (
    Fingerprint,
    find_fingerprints,
    select_edge_digests,
)
from roundledger.owner.takedown.served_shards import ServedShards, open_served_additions
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.takedowns import RemovedChunks, merge_exclusions, merge_ranges
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.dataset import Dataset, PartialDataset


async def check_unless_shared(
    check_dataset: Callable[[], None],
    connecting: AbstractAsyncContextManager[Session],
    manifest: Manifest,
    shards_path: Path | None,
    owner_path: Path | None,
    saved: Iterable[Fingerprint],
) -> None:
    """Accept the chunks that `manifest`'s run has outside its exclusions, or `saved` as edges."""
    try:
        await asyncio.to_thread(check_dataset)
    except ExcludedDataError as error:
        edge_digests = select_edge_digests(saved)
        stored = [item for item in error.offsets if item and not item.is_named]
        found = [item for item in stored if item.digest not in edge_digests]
        shared = set(stored).difference(found)
        if found and len(stored) == len(error.offsets):
            with suppress(RoundledgerError):
                async with connecting as session:
                    shared |= await _find_kept_copies(
                        session, manifest, shards_path, owner_path, found
                    )
        if offsets := {item: start for item, start in error.offsets.items() if item not in shared}:
            raise ExcludedDataError(error.byte_count, offsets) from error


@contextmanager
def ignore_chunk_matches(is_enabled: bool, report_note: Callable[[str], None]) -> Iterator[None]:
    """Without the `owner/` or the servers of its run, shared text looks like its document."""
    try:
        yield
    except ExcludedDataError as error:
        if not is_enabled or any(item and item.is_named for item in error.offsets):
            raise
        report_note(f"Ignored because of --skip-exclusions: {error}.")


async def _find_kept_copies(
    session: Session,
    manifest: Manifest,
    shards_path: Path | None,
    owner_path: Path | None,
    fingerprints: list[Fingerprint],
) -> set[Fingerprint]:
    local: Dataset = PartialDataset(manifest.recipe.dataset)
    if shards_path and manifest.recipe.shards:
        local = ShardedDataset(shards_path, local.spec, manifest.recipe.shards)
    downloader, takedowns = Downloader(session, manifest), await Reader(session).fetch_takedowns()
    kept, listed = ServedShards(local, downloader), merge_exclusions(takedowns.exclusions)
    signed = read_signed_ranges(owner_path) if owner_path else ()
    kept.removed = RemovedChunks(merge_ranges((*listed, *signed)))
    added = list_added_specs(takedowns.training)
    parts = kept, *open_served_additions(downloader, shards_path, added, kept.removed.ranges)
    found = (item for part in parts for item, _ in find_fingerprints(part, fingerprints))
    return await asyncio.to_thread(set, found)
