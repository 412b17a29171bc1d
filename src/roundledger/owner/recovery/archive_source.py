"""The archive as a source of `restore`. It has the ledger, the certificates and the rounds."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from roundledger.ledger.state import LedgerState, create_state
from roundledger.ledger.transition import apply_entry
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.history_directory import iterate_stored_entries
from roundledger.owner.recovery.sources import Source, StoredCheckpoint, verify_own_certificate
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.errors import ConfigurationError, DecodingError, RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store.recovery_archive import RecoveryArchive
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.server.config import NodeDirectory
from roundledger.storage.settings_files import read_settings
from roundledger.training.aggregation import StripeState
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.exporting.export_ledger import SEGMENT_BYTES

_NAME = "the archive"


def download_archive_source(directory: RunDirectory, scratch_path: Path) -> Source | None:
    """Return None if the run has no archive."""
    if not (found := _find_archive(directory)):
        return None
    run, (settings, node) = directory.read_run(), found
    ledger = ExportDirectory(scratch_path / "archive", run)
    try:
        archive = RecoveryArchive(S3Archive(settings, node.path), run)
        certificates = asyncio.run(archive.list_certificates())
        asyncio.run(_store_ledger(archive, ledger))
        verified = [verify_own_certificate(item, run) for item in certificates]
    except RoundledgerError as error:
        raise ConfigurationError(
            f"cannot read {_NAME}, which can have later rounds: {error}; try again, or pass "
            "--skip-archive if it is lost"
        ) from error
    rebuild = partial(_rebuild_stripes, archive, cache(partial(_apply_ledger, run, ledger)))
    checkpoints = [StoredCheckpoint(_NAME, i, partial(rebuild, i.finalization)) for i in verified]
    return Source(_NAME, checkpoints=checkpoints, ledger=ledger)


def _find_archive(directory: RunDirectory) -> tuple[ArchiveSettings, NodeDirectory] | None:
    """The nodes' own settings can be newer than run.toml, but may have moved to their servers."""
    for node in map(NodeDirectory, sorted(directory.nodes_path.glob("aggregator-*"))):
        if node.config_path.exists() and (found := node.read_config().settings.aggregator.archive):
            return found, node
    found = read_settings(directory.run_file_path, RunSettings).nodes.aggregator.archive
    return (found, directory.get_node_directory("aggregator-0")) if found else None


async def _store_ledger(archive: RecoveryArchive, directory: ExportDirectory) -> None:
    first_index, entries, byte_count = 1, list[bytes](), 0
    async for entry in archive.iterate_entries(first_index):
        entries.append(entry)
        if (byte_count := byte_count + (len(entry) or 1)) >= SEGMENT_BYTES:
            directory.write_segment(first_index, entries)
            first_index, entries, byte_count = first_index + len(entries), [], 0
    if entries:
        directory.write_segment(first_index, entries)


def _apply_ledger(run: Run, ledger: ExportDirectory) -> LedgerState:
    """The entries are unverified. Wrong schedules would give a stripe that is not certified."""
    state = create_state(run)
    with suppress(DecodingError):
        for entry in iterate_stored_entries(ledger):
            apply_entry(state, entry)
    return state


def _rebuild_stripes(
    archive: RecoveryArchive, get_state: Callable[[], LedgerState], finalization: Finalization
) -> Sequence[StripeState]:
    state = get_state()
    rebuild = partial(archive.rebuild_stripe, finalization, list_schedules=state.list_schedules)
    return [asyncio.run(rebuild(index)) for index in range(state.manifest.recipe.stripe_count)]
