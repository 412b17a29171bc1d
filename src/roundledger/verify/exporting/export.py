"""Downloads all that offline replay needs. A second run resumes, repairs or extends an export."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import partial
from io import BytesIO
from pathlib import Path

from roundledger.client.calls.session import Session
from roundledger.client.download.lineage import Lineage
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import run_concurrently
from roundledger.protocol.amendments import Training, list_added_specs
from roundledger.protocol.api.stripes import (
    GET_STRUCK_UPDATE,
    ObjectRead,
)
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.entries import Commit, Finalize, RecordVerdict
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import FinalRound
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError, Position, UnavailableError
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks, contains_chunk
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.disk import lock_directory
from roundledger.storage.local_files import list_visible_paths, replace_file, write_file
from roundledger.training.dataset import PartialDataset
from roundledger.training.layout import get_update_bytes
from roundledger.training.registry import load_program
from roundledger.verify.downloads import (
    check_certified_ledger,
    fetch_newest_certificate,
    fetch_optimizer_state,
)
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.evidence.certificates import VerifiedCertificate, check_succession
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export_convictions import build_conviction_list, write_convictions
from roundledger.verify.exporting.export_directory import (
    MANIFEST_NAME,
    UPDATES_NAME,
    ExportDirectory,
    open_export,
    split_update,
)
from roundledger.verify.exporting.export_index import iterate_files, read_index, write_index
from roundledger.verify.exporting.export_ledger import (
    STAGING_NAME,
    download_ledger,
    suppress_damage,
    truncate_ledger,
)
from roundledger.verify.exporting.export_updates import MAX_PARALLEL_FILES, UpdateExporter
from roundledger.verify.replaying.bases import describe_bases
from roundledger.verify.replaying.ledger_scan import (
    BasePath,
    check_uncertified_entries,
    find_base_path,
)
from roundledger.verify.replaying.snapshots import Snapshot, SnapshotFile, scan_export
from roundledger.verify.reporting import ProgressCallback, ignore_progress

LOCK_NAME = ".lock"
SHARD_BATCH_CHUNKS = 512

# What reading a missing or damaged file of the export raises.
_FILE_ERRORS = (ConfigurationError, VerificationError)
_Job = Callable[[], Awaitable[object]]


class _MissingChunkError(UnavailableError):
    """No server has a chunk of the dataset, which says nothing about the run's validity."""


@contextmanager
def _convert_missing_chunks() -> Iterator[None]:
    try:
        yield
    except NotFoundError as error:
        raise _MissingChunkError(str(error)) from error


@dataclass(frozen=True)
class ExportedCertificate(VerifiedCertificate):
    ancestry: Ancestry = field(default_factory=Ancestry, compare=False)


async def export_run(
    session: Session,
    run: Run,
    root: Path | str,
    round_number: int | None = None,
    *,
    report_progress: ProgressCallback = ignore_progress,
    ancestors: AncestorSources | None = None,
) -> ExportedCertificate:
    """Export up to a final round, by default the latest, and return its certificate."""
    root = Path(root)
    await asyncio.to_thread(_check_directory, root, run)
    with lock_directory(root / LOCK_NAME):
        directory = await asyncio.to_thread(_prepare_directory, root, run)
        held, stored_ancestry = None, None
        with suppress_damage():
            held = directory.read_certificate()
        with suppress_damage():
            stored_ancestry = directory.read_ancestry()
        certificate = await _fetch_certificate(session, directory, held, round_number)
        ancestry = await fetch_ancestry(
            run.manifest,
            ancestors or AncestorSources(),
            stored_ancestry,
            certificate.finalization.ancestors,
        )
        if stored_ancestry is None or ancestry.certificates != stored_ancestry.certificates:
            await asyncio.to_thread(directory.write_ancestry, ancestry)
        while True:
            try:
                await _update_directory(session, directory, held, certificate, report_progress)
                break
            except _MissingChunkError:
                # Only a certificate that follows a removal justifies an export without its chunks.
                number = certificate.finalization.round_number
                later = await _fetch_certificate(session, directory, certificate, number)
                if later.finalization.as_of == certificate.finalization.as_of:
                    raise
                certificate = replace(later, may_be_superseded=certificate.may_be_superseded)
    return ExportedCertificate(**vars(certificate), ancestry=ancestry)


async def _fetch_certificate(
    session: Session,
    directory: ExportDirectory,
    held: VerifiedCertificate | None,
    round_number: int | None,
) -> VerifiedCertificate:
    if held is None:
        return await fetch_newest_certificate(session, directory.run, round_number)
    if round_number and round_number < held.finalization.round_number:
        raise ConfigurationError(
            f"{directory.root} already holds {held.finalization.round_number} rounds; "
            f"`replay --checkpoint` checks round {round_number} in it"
        )
    try:
        await check_certified_ledger(session, held)
    except UnavailableError:
        # A mirror cannot sign. One that lags must not replace the certificate with an older one.
        session.observe_position(Position(epoch=0, log_index=held.finalization.as_of.log_index))
    certificate = await fetch_newest_certificate(session, directory.run, round_number)
    check_succession(held.finalization, certificate.finalization)
    return certificate


async def _update_directory(
    session: Session,
    directory: ExportDirectory,
    held: VerifiedCertificate | None,
    certificate: VerifiedCertificate,
    report_progress: ProgressCallback,
) -> None:
    """Verify every file again: nothing signs the index, so it cannot vouch for any."""
    with suppress_damage():
        read_index(directory)  # Raises for the index of a later release.
    await asyncio.to_thread(directory.write_manifest)  # An earlier release's has a lower version.
    held_link, as_of = held.finalization.as_of if held else None, certificate.finalization.as_of
    await download_ledger(session, directory, held_link, as_of)
    if certificate.attestation:
        await asyncio.to_thread(truncate_ledger, directory, as_of.log_index)

    exporter = _Exporter(session, directory)
    jobs = exporter.iterate_jobs(certificate, report_progress)

    async def run_jobs() -> None:
        for job in jobs:
            await job()

    await run_concurrently(run_jobs() for _ in range(MAX_PARALLEL_FILES))
    await asyncio.to_thread(exporter.record_lost_deltas)
    await asyncio.to_thread(directory.write_manifest)  # New sums raise its version.
    evidence = CertificateEvidence(certificate.certificate)
    await asyncio.to_thread(write_proof_file, directory.certificate_path, evidence)
    await asyncio.to_thread(write_index, directory, exporter.snapshots)


async def export_dataset(
    session: Session, directory: ExportDirectory, removed: RemovedChunks, training: Training
) -> None:
    """Complete only the datasets of `directory`, and erase `removed` from them."""
    for job in _Exporter(session, directory).iterate_dataset_jobs(removed, training):
        await job()


def _check_directory(root: Path, run: Run) -> None:
    """Raise if an export in `root` could change a file that is not its own."""
    if root.exists() and not root.is_dir():
        raise ConfigurationError(f"{root} is not a directory")
    if (root / MANIFEST_NAME).exists():
        if (held_run := open_export(root, owner_key=None).run) != run:
            raise ConfigurationError(f"{root} holds an export of run {held_run.run_id.hex()}")
    elif (
        not all(map(Path.is_symlink, list_visible_paths(root)))
        or (root / STAGING_NAME).exists()
        or any(root.glob(f"{UPDATES_NAME}/[0-9]*"))
    ):
        raise ConfigurationError(f"{root} is not empty and holds no {MANIFEST_NAME} of an export")
    for entry in iterate_files(root) if root.exists() else ():
        if entry.is_symlink():
            raise ConfigurationError(
                f"{entry.path} is a symbolic link, through which `export` could change other "
                f"files; only {UPDATES_NAME} may be one, to a directory that exists"
            )


def _prepare_directory(root: Path, run: Run) -> ExportDirectory:
    _check_directory(root, run)  # Another export may have ended before this one got the lock.
    directory = ExportDirectory(root, run)
    if not (root / MANIFEST_NAME).exists():
        directory.write_manifest()
    for entry in iterate_files(root):
        if fnmatchcase(entry.name, ".*.bin.*.tmp") and not Path(entry).parent.is_symlink():
            Path(entry).unlink()  # An export that was killed left it.
    return directory


async def _ensure_file(
    path: Path, read_verified: Callable[[], object], fetch_data: Callable[[], Awaitable[Buffer]]
) -> None:
    try:
        await asyncio.to_thread(read_verified)
    except _FILE_ERRORS:
        await asyncio.to_thread(write_file, path, await fetch_data())


class _Exporter:
    def __init__(self, session: Session, directory: ExportDirectory) -> None:
        self.snapshots: list[Snapshot] = []
        self._object_digests: set[Digest] = set()
        self._required_deltas: set[Digest] = set()
        self._lost_deltas: dict[Digest, NotFoundError] = {}
        self._updates = UpdateExporter(session, directory)
        self._directory = directory
        self._manifest = directory.run.manifest
        self._downloader = Downloader(session, self._manifest)

    def iterate_jobs(
        self, certificate: VerifiedCertificate, report_progress: ProgressCallback
    ) -> Iterator[_Job]:
        """Yield one job per file, while scanning the stored ledger."""
        directory, recipe = self._directory, self._manifest.recipe
        finalization, stripe_indexes = certificate.finalization, range(recipe.stripe_count)
        if self._manifest.initial_step_count:
            yield from (partial(self._ensure_initial_optimizer, index) for index in stripe_indexes)
        if self._manifest.has_stored_weights:
            yield from (partial(self._ensure_initial_weights, index) for index in stripe_indexes)
        reads_weights = load_program(recipe).reads_weights
        lineage, removed = Lineage(), NO_REMOVED_CHUNKS
        for item in scan_export(directory, finalization.as_of):
            if isinstance(item, SnapshotFile):
                self.snapshots.append(item.snapshot)
                yield partial(self._ensure_snapshot, item)
                continue
            state, removed = item.state, item.state.removed_chunks
            match item.effective_command:
                case Commit() if state.head_commit:
                    lineage.add_commit(state.head_commit)
                case Finalize() if final_round := item.outcome.final_round:
                    digests = [each.header.update_digest for each in item.final_contributions]
                    yield partial(self._updates.ensure_round, final_round, digests)
                    yield from self._iterate_struck_jobs(final_round)
                    for commit in (final_round.commit, *final_round.retained_commits):
                        self._required_deltas.update(result.delta for result in commit.results)
                    report_progress(state.final_round, finalization.round_number)
                case RecordVerdict(verdict) if verdict.reexecution and reads_weights:
                    slot = verdict.header.body.slot
                    path = find_base_path(self._manifest, lineage, state.final_commit, slot)
                    yield from self._iterate_delta_jobs(path)
        yield partial(asyncio.to_thread, write_convictions, directory, build_conviction_list(state))
        yield from self.iterate_dataset_jobs(removed, state.training_amendments)
        yield partial(asyncio.to_thread, check_uncertified_entries, directory, state)

    def iterate_dataset_jobs(self, removed: RemovedChunks, training: Training) -> Iterator[_Job]:
        directory, recipe = self._directory, self._manifest.recipe
        path = directory.dataset_path
        if path.is_file() and path.stat().st_size > recipe.dataset.byte_count:
            path.unlink()  # `erase_chunks` would refuse it.
        if removed.ranges:
            directory.stored_dataset.erase_chunks(removed)
        else:
            directory.stored_dataset.removed_path.unlink(missing_ok=True)
        datasets = directory.stored_dataset.open_added(list_added_specs(training))
        for added in datasets:
            added.erase_removed_chunks()
        if recipe.shards and isinstance(dataset := directory.read_dataset(), ShardedDataset):
            datasets.insert(0, dataset)
        for item in datasets:
            for index in range(item.layout.shard_count):
                yield partial(self._ensure_shard, item, index)
        if not recipe.shards:
            yield partial(
                _ensure_file,
                directory.dataset_path,
                directory.read_dataset,
                partial(self._fetch_dataset, removed),
            )

    def _iterate_struck_jobs(self, final_round: FinalRound) -> Iterator[_Job]:
        retained = describe_bases(final_round, ()).retained
        for header in (header for item in retained for header in item.struck_headers):
            if (digest := header.update_digest) not in self._object_digests:
                self._object_digests.add(digest)
                yield partial(
                    _ensure_file,
                    self._directory.get_struck_path(digest),
                    partial(self._directory.read_struck_update, digest),
                    partial(self._fetch_struck_update, header),
                )

    def _iterate_delta_jobs(self, path: BasePath) -> Iterator[_Job]:
        for step in path.steps:
            for index, digest in enumerate(step.stripe_deltas):
                if digest not in self._object_digests:
                    self._object_digests.add(digest)
                    yield partial(self._ensure_delta, index, step.round_number, digest)

    async def _ensure_snapshot(self, file: SnapshotFile) -> None:
        async def get_data() -> bytes:
            return file.data

        read_state = partial(file.snapshot.read_state, self._directory)
        await _ensure_file(file.snapshot.get_path(self._directory), read_state, get_data)

    async def _fetch_dataset(self, removed: RemovedChunks) -> bytes:
        with _convert_missing_chunks():
            return (await self._downloader.fetch_text(self._manifest.recipe.dataset, removed)).text

    async def _ensure_shard(self, dataset: ShardedDataset, shard_index: int) -> None:
        with suppress(VerificationError):
            await asyncio.to_thread(dataset.verify_shard, shard_index)
            return
        layout, removed = dataset.layout, dataset.removed.ranges
        indexes, name = layout.get_chunk_indexes(shard_index), layout.get_file_name(shard_index)
        with replace_file(dataset.directory / name) as path, path.open("wb") as file:
            for start in range(0, len(indexes), SHARD_BATCH_CHUNKS):
                batch, chunks = indexes[start:][:SHARD_BATCH_CHUNKS], PartialDataset(dataset.spec)
                kept = (index for index in batch if not contains_chunk(removed, index))
                with _convert_missing_chunks():
                    await self._downloader.fill_chunks(chunks, kept)
                records = [
                    layout.encode_record(chunks.get_chunk(index))
                    if chunks.has_chunk(index)
                    else bytes(layout.record_bytes)
                    for index in batch
                ]
                await asyncio.to_thread(file.writelines, records)

    async def _ensure_initial_weights(self, stripe_index: int) -> None:
        digest = self._manifest.initial_checkpoint.stripe_weights[stripe_index]
        download = self._downloader.plan_weights(stripe_index, 0, digest)
        await _ensure_file(
            self._directory.get_initial_weights_path(stripe_index),
            partial(self._directory.read_initial_weights, stripe_index),
            partial(self._downloader.complete_download, download),
        )

    async def _ensure_initial_optimizer(self, stripe_index: int) -> None:
        checkpoint = self._manifest.initial_checkpoint
        await _ensure_file(
            self._directory.get_initial_optimizer_path(stripe_index),
            partial(self._directory.read_initial_optimizer, stripe_index),
            partial(fetch_optimizer_state, self._downloader, stripe_index, 0, checkpoint),
        )

    async def _ensure_delta(self, stripe_index: int, round_number: int, digest: Digest) -> None:
        lost_path = self._directory.get_lost_delta_path(digest)
        try:
            await _ensure_file(
                self._directory.get_delta_path(digest),
                partial(self._directory.read_delta, stripe_index, digest),
                partial(self._downloader.fetch_delta, stripe_index, round_number, digest),
            )
            await asyncio.to_thread(lost_path.unlink, missing_ok=True)
        except NotFoundError as error:
            self._lost_deltas[digest] = error

    def record_lost_deltas(self) -> None:
        """Raise unless each is of an abandoned commit on which no final update rests."""
        for digest, error in self._lost_deltas.items():
            if digest in self._required_deltas:
                raise error
            write_file(self._directory.get_lost_delta_path(digest), b"")

    async def _fetch_struck_update(self, header: Header) -> bytes:
        round_number, digest = header.slot.round_number, header.update_digest
        recipe = self._manifest.recipe
        for rotation in range(max(map(len, self._manifest.stripe_groups))):
            file = BytesIO()
            for index in range(recipe.stripe_count):
                request, size = (
                    ObjectRead(index, round_number, digest),
                    get_update_bytes(recipe, index),
                )
                await self._updates.download_ranges(
                    file, GET_STRUCK_UPDATE, request, size, rotation
                )
            with suppress(VerificationError):
                split_update(recipe, file.getvalue(), digest)
                return file.getvalue()
        raise VerificationError(f"no aggregator sent the struck update {digest.hex()}")
