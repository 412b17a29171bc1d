"""Downloads all that offline replay needs. A second run resumes, repairs or extends an export."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import partial
from io import BytesIO
from pathlib import Path
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from roundledger.client.lineage import Lineage
from roundledger.client.session import Session
from roundledger.client.transfers import Downloader
from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.stripes import (
    GET_STRUCK_UPDATE,
    GET_UPDATES,
    ByteRange,
    ObjectRead,
    UpdatesRead,
)
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.entries import Commit, Finalize, RecordVerdict
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import CommittedRound, FinalRound
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError, Position
from roundledger.protocol.rpc import Endpoint
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks, contains_chunk
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.local_files import replace_file, write_file
from roundledger.training.dataset import PartialDataset
from roundledger.training.layout import get_update_bytes
from roundledger.training.registry import load_program
from roundledger.verify.bases import describe_bases
from roundledger.verify.certificates import VerifiedCertificate, check_succession
from roundledger.verify.downloads import fetch_optimizer_state, fetch_verified_certificate
from roundledger.verify.export_directory import (
    MANIFEST_NAME,
    ExportDirectory,
    open_export,
    split_update,
    sum_update_file,
)
from roundledger.verify.export_index import hash_content, iterate_files, read_index, write_index
from roundledger.verify.export_ledger import download_ledger, suppress_damage
from roundledger.verify.ledger_scan import BasePath, find_base_path
from roundledger.verify.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.reporting import ProgressCallback, ignore_progress
from roundledger.verify.snapshots import Snapshot, SnapshotFile, scan_export

MAX_PARALLEL_FILES = 8
SHARD_BATCH_CHUNKS = 512
UPDATES_RANGE_BYTES = 4 * 1024 * 1024

# What reading a missing or damaged file of the export raises.
_FILE_ERRORS = (ConfigurationError, VerificationError)
_ReadT = TypeVar("_ReadT", ObjectRead, UpdatesRead)
_Job = Callable[[], Awaitable[object]]


async def export_run(
    session: Session,
    run: Run,
    root: Path | str,
    report_progress: ProgressCallback = ignore_progress,
    round_number: int | None = None,
) -> VerifiedCertificate:
    """Export up to a final round, by default the latest, and return its certificate."""
    root = Path(root)
    directory = await asyncio.to_thread(_prepare_directory, root, run)
    held, index = None, None
    with suppress_damage():
        held = directory.read_certificate()
        # A replica that lags must not replace an earlier export's certificate with an older one.
        session.observe_position(Position(epoch=0, log_index=held.finalization.as_of.log_index))
        index = read_index(directory)
    if held and round_number and round_number < held.finalization.round_number:
        raise ConfigurationError(
            f"{root} already holds {held.finalization.round_number} rounds; "
            f"`replay --checkpoint` checks round {round_number} in it"
        )
    certificate = await fetch_verified_certificate(session, run, round_number)
    intact_round = 0
    if held:
        check_succession(held.finalization, certificate.finalization)
        if index and index.content_digest == await asyncio.to_thread(hash_content, directory):
            if held.finalization == certificate.finalization and not directory.has_pruned_rounds():
                return held
            intact_round = held.finalization.round_number
    held_link = held.finalization.as_of if held else None
    await download_ledger(session, directory, held_link, certificate.finalization.as_of)

    exporter = _Exporter(session, directory, intact_round)
    jobs = exporter.iterate_jobs(certificate, report_progress)

    async def run_jobs() -> None:
        for job in jobs:
            await job()

    await run_concurrently(run_jobs() for _ in range(MAX_PARALLEL_FILES))
    evidence = CertificateEvidence(certificate.certificate)
    await asyncio.to_thread(write_proof_file, directory.certificate_path, evidence)
    await asyncio.to_thread(write_index, directory, exporter.snapshots)
    return certificate


def _prepare_directory(root: Path, run: Run) -> ExportDirectory:
    if (root / MANIFEST_NAME).exists():
        directory = open_export(root, owner_key=None)
        if directory.run != run:
            raise ConfigurationError(f"{root} holds an export of run {directory.run.run_id.hex()}")
    elif any(root.glob("[!.]*")):
        raise ConfigurationError(f"{root} is not empty and holds no {MANIFEST_NAME} of an export")
    else:
        directory = ExportDirectory(root, run)
        directory.write_manifest()
    for entry in iterate_files(root):
        if fnmatchcase(entry.name, ".*.bin.*.tmp"):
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
    def __init__(self, session: Session, directory: ExportDirectory, intact_round: int) -> None:
        # The updates up to this round are unchanged since an earlier export verified them.
        self._intact_round = intact_round
        self.snapshots: list[Snapshot] = []
        self._object_digests: set[Digest] = set()
        self._session = session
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
                    if directory.get_pruned_path(state.final_round).exists():
                        yield partial(self._complete_pruned_round, final_round)
                    elif state.final_round > self._intact_round:
                        yield from (
                            partial(self._ensure_updates_unless_pruned, final_round, index)
                            for index in stripe_indexes
                        )
                    if state.final_round > self._intact_round:
                        yield from self._iterate_struck_jobs(final_round)
                    report_progress(state.final_round, finalization.round_number)
                case RecordVerdict(verdict) if verdict.reexecution and reads_weights:
                    slot = verdict.header.body.slot
                    path = find_base_path(self._manifest, lineage, state.final_commit, slot)
                    yield from self._iterate_delta_jobs(path)
        yield from self._iterate_dataset_jobs(removed)

    def _iterate_dataset_jobs(self, removed: RemovedChunks) -> Iterator[_Job]:
        directory, recipe = self._directory, self._manifest.recipe
        if removed.ranges:
            directory.stored_dataset.erase_chunks(removed)
        else:
            directory.stored_dataset.removed_path.unlink(missing_ok=True)
        if recipe.shards and isinstance(dataset := directory.read_dataset(), ShardedDataset):
            for index in range(dataset.layout.shard_count):
                yield partial(self._ensure_shard, dataset, index)
        else:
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
        await _ensure_file(
            self._directory.get_delta_path(digest),
            partial(self._directory.read_delta, stripe_index, digest),
            partial(self._downloader.fetch_delta, stripe_index, round_number, digest),
        )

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
                await self._download_ranges(file, GET_STRUCK_UPDATE, request, size, rotation)
            with suppress(VerificationError):
                split_update(recipe, file.getvalue(), digest)
                return file.getvalue()
        raise VerificationError(f"no aggregator sent the struck update {digest.hex()}")

    async def _ensure_updates_unless_pruned(
        self, final_round: FinalRound, stripe_index: int
    ) -> bool:
        """Return False if the servers deleted them, as they may if audits re-executed them all."""
        try:
            await self._ensure_updates(final_round.commit, stripe_index)
        except NotFoundError:
            if not all(item.is_reexecuted for item in final_round.contributions):
                raise
            self._directory.get_pruned_path(final_round.commit.round_number).touch()
            return False
        return True

    async def _complete_pruned_round(self, final_round: FinalRound) -> None:
        """These servers may have the updates that those of an earlier export had deleted."""
        for index in range(self._manifest.recipe.stripe_count):
            if not await self._ensure_updates_unless_pruned(final_round, index):
                return
        self._directory.get_pruned_path(final_round.commit.round_number).unlink()

    async def _ensure_updates(self, commit: CommittedRound, stripe_index: int) -> None:
        path = self._directory.get_updates_path(commit.round_number, stripe_index)
        with suppress(VerificationError):
            return await asyncio.to_thread(self._verify_updates, path, commit, stripe_index)
        # After a mismatch, the next attempt prefers another member of the group.
        for attempt_index in range(len(self._manifest.stripe_groups[stripe_index])):
            with suppress(VerificationError), replace_file(path) as partial_path:
                rotation = commit.round_number + attempt_index
                await self._download_updates(partial_path, commit, stripe_index, rotation)
                return await asyncio.to_thread(
                    self._verify_updates, partial_path, commit, stripe_index
                )
        raise VerificationError(f"no aggregator sent the committed updates for {path}")

    async def _download_updates(
        self, path: Path, commit: CommittedRound, stripe_index: int, rotation: int
    ) -> None:
        total_bytes = commit.contribution_count * get_update_bytes(
            self._manifest.recipe, stripe_index
        )
        request = UpdatesRead(
            stripe_index, commit.round_number, commit.results[stripe_index].aggregate
        )
        with path.open("wb") as file:
            await self._download_ranges(file, GET_UPDATES, request, total_bytes, rotation)

    async def _download_ranges(
        self,
        file: BinaryIO,
        endpoint: Endpoint[_ReadT, ByteRange],
        request: _ReadT,
        total_bytes: int,
        rotation: int,
    ) -> None:
        """Write range by range, because a round's updates can be larger than memory."""
        names = self._manifest.list_group_names(request.stripe_index)
        for offset in range(0, total_bytes, UPDATES_RANGE_BYTES):
            byte_count = min(UPDATES_RANGE_BYTES, total_bytes - offset)
            request = replace(request, offset=offset, max_bytes=byte_count)
            reply = await self._session.call(names, endpoint, request, rotation=rotation)
            await asyncio.to_thread(file.write, reply.data[:byte_count])

    def _verify_updates(self, path: Path, commit: CommittedRound, stripe_index: int) -> None:
        recipe = self._manifest.recipe
        stripe_sum, _ = sum_update_file(path, recipe, stripe_index, commit.contribution_count)
        if stripe_sum.compute_digest() != commit.results[stripe_index].aggregate:
            raise VerificationError(f"{path} does not sum to the committed aggregate")
