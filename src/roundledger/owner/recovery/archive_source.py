"""The archive as a source of `restore`. It has the ledger, the certificates and the rounds."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.history_directory import iterate_stored_entries
from roundledger.owner.recovery.sources import DerivationRequest, Source, verify_own_certificate
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.errors import ConfigurationError, DecodingError, RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store.archive import Archive
from roundledger.server.aggregator.store.recovery_archive import RecoveryArchive
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.storage.settings_files import read_settings
from roundledger.training.aggregation import StripeState
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import load_program
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.exporting.export_ledger import SEGMENT_BYTES

_NAME = "the archive"


@dataclass(frozen=True)
class _Access:
    settings: ArchiveSettings
    # The file that has `settings`, and the directory of their `secret_key_file`.
    settings_path: Path
    base_path: Path


def download_archive_sources(
    directories: Sequence[RunDirectory], scratch_path: Path
) -> list[Source]:
    """Return a source for each bucket that `directories` name. Raise unless one can be read."""
    run, buckets = directories[0].read_run(), dict[tuple[str, str], list[_Access]]()
    for access in (item for directory in directories for item in _list_accesses(directory)):
        buckets.setdefault((access.settings.endpoint_url, access.settings.bucket), []).append(
            access
        )
    sources = [
        _download_bucket(run, accesses, scratch_path / f"archive-{index}")
        for index, accesses in enumerate(buckets.values())
    ]
    if sources and all(item.problems for item in sources):
        raise ConfigurationError(
            f"cannot read {_NAME}, which can have later rounds: {sources[0].problems[0]}; try "
            "again, or pass --skip-archive if it is lost"
        )
    return sources


def _list_accesses(directory: RunDirectory) -> list[_Access]:
    """The nodes' own settings can be newer than run.toml, but may have moved to their servers.

    A removed aggregator's key may be revoked, so it is tried only if no other one is known.
    """
    present_names = NodeRole.AGGREGATOR.select_names(directory.read_urls().urls)
    all_names = sorted(path.name for path in directory.nodes_path.glob("aggregator-*"))
    for names in present_names, all_names:
        accesses = [
            _Access(settings, node.config_path, node.path)
            for node in map(directory.get_node_directory, names)
            if node.config_path.exists()
            and (settings := node.read_config().settings.aggregator.archive)
        ]
        if accesses:
            return accesses
    settings = read_settings(directory.run_file_path, RunSettings).nodes.aggregator.archive
    base_path = directory.get_node_directory("aggregator-0").path
    return [_Access(settings, directory.run_file_path, base_path)] if settings else []


def _download_bucket(run: Run, accesses: Sequence[_Access], path: Path) -> Source:
    problems, tried_keys = [], set[tuple[ArchiveSettings, bytes]]()
    for index, access in enumerate(accesses):
        secret = b""
        with suppress(OSError):  # `S3Archive` names that error.
            secret = (access.base_path / access.settings.secret_key_file).read_bytes()
        if (access.settings, secret) not in tried_keys:
            tried_keys.add((access.settings, secret))
            try:
                archive = S3Archive(access.settings, access.base_path)
                return download_archive_source(archive, ExportDirectory(path / str(index), run))
            except RoundledgerError as error:
                problems.append(f"with the settings of {access.settings_path}, {error}")
    return Source(_NAME, problems=["; ".join(problems)])


def download_archive_source(archive: Archive, ledger: ExportDirectory) -> Source:
    """Store the archive's entries in `ledger`, and return them with its newest certificates."""
    run = ledger.run

    def open_reader() -> RecoveryArchive:
        """Its locks belong to the event loop that first waits for them."""
        return RecoveryArchive(archive, run)

    def derive_stripes(request: DerivationRequest) -> list[StripeState]:
        return asyncio.run(_rebuild_stripes(open_reader(), run, request))

    async def has_segment(first_index: int) -> bool:
        return await anext(open_reader().iterate_segments(first_index), None) is not None

    next_index, is_listed = asyncio.run(_store_ledger(open_reader(), ledger))
    positions = () if is_listed else _iterate_certificate_positions(ledger)
    certificates = asyncio.run(open_reader().list_certificates(positions=positions))
    if next_index == 1 and not certificates:
        raise NotFoundError(f"the bucket has no object under {run.run_id.hex()}/recovery/")
    return Source(
        _NAME,
        [verify_own_certificate(item, run) for item in certificates],
        ledger=ledger,
        is_trusted=True,
        certifies_ledger=True,
        derive_stripes=derive_stripes,
        has_grown=lambda: asyncio.run(has_segment(next_index)),
    )


async def _store_ledger(archive: RecoveryArchive, directory: ExportDirectory) -> tuple[int, bool]:
    """Return the index after the last entry, and whether the listing had every segment."""
    listed_indexes, is_listed = await archive.list_segment_indexes(), True
    first_index, entries, byte_count = 1, list[bytes](), 0
    async for segment in archive.iterate_segments(first_index, listed_indexes):
        is_listed &= segment.first_index in listed_indexes
        if byte_count >= SEGMENT_BYTES or segment.first_index != first_index + len(entries):
            if entries:
                directory.write_segment(first_index, entries)
            first_index, entries, byte_count = segment.first_index, [], 0
        entries += segment.entries
        byte_count += sum(len(entry) or 1 for entry in segment.entries)
    if entries:
        directory.write_segment(first_index, entries)
    return first_index + len(entries), is_listed


def _iterate_certificate_positions(ledger: ExportDirectory) -> Iterator[tuple[int, int]]:
    """Yield each round and `certificate_link` index that can name a certificate, newest first."""
    state, last_rounds = create_state(ledger.run), dict[int, int]()
    with suppress(DecodingError):
        for entry in iterate_stored_entries(ledger):
            apply_entry(state, entry)
            last_rounds[state.certificate_link.log_index] = state.final_round
    for round_number in range(state.final_round, 0, -1):
        for link_index, last_round in reversed(last_rounds.items()):
            if last_round >= round_number:
                yield round_number, link_index


async def _rebuild_stripes(
    archive: RecoveryArchive, run: Run, request: DerivationRequest
) -> list[StripeState]:
    manifest = run.manifest

    def find_base(stripe_index: int) -> tuple[int, StripeState] | None:
        if base := request.load_base():
            return base[0], base[1][stripe_index]
        if manifest.has_stored_weights:
            return None
        weights = create_initial_stripe(load_program(manifest.recipe), stripe_index)
        return 0, StripeState.from_weights(manifest.recipe, weights)

    return [
        await archive.rebuild_stripe(request.target, index, find_base, request.list_schedules)
        for index in range(manifest.recipe.stripe_count)
    ]
