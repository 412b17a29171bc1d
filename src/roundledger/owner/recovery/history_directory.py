"""What a backup keeps of a run's history: the ledger, the dataset and the latest checkpoint."""

import asyncio
import shutil
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.ledger.state import create_state
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.recovery.optimizer_states import OptimizerDownloader
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.errors import ConfigurationError, ForkError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import AmendSchedule
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.schedule import Schedule
from roundledger.storage.dataset_shards import open_added_dataset
from roundledger.storage.local_files import write_file
from roundledger.training.aggregation import (
    StripeState,
    count_optimizer_bytes,
    deserialize_weights,
)
from roundledger.training.layout import get_weights_bytes
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.certificates import VerifiedCertificate, check_succession
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export import export_dataset
from roundledger.verify.exporting.export_directory import ExportDirectory, read_object
from roundledger.verify.exporting.export_ledger import (
    download_ledger,
    suppress_damage,
    truncate_ledger,
)
from roundledger.verify.replaying.ledger_scan import scan_ledger

# Aggregators drop the states of a round and of its predecessors once later rounds are final.
MAX_OPTIMIZER_ATTEMPTS = 5


@dataclass(frozen=True)
class CheckpointFiles:
    """One final round. Its certificate is written last, and marks it as complete."""

    directory: ExportDirectory

    def get_weights_path(self, stripe_index: int) -> Path:
        return self.directory.root / f"weights-{stripe_index:04}.bin"

    def get_optimizer_path(self, stripe_index: int) -> Path:
        return self.directory.root / f"optimizer-{stripe_index:04}.bin"

    @property
    def has_optimizer(self) -> bool:
        indexes = range(self.directory.run.manifest.recipe.stripe_count)
        return all(self.get_optimizer_path(index).exists() for index in indexes)

    def read_stripes(self) -> list[StripeState]:
        """Without `has_optimizer`, the states have an empty optimizer state."""
        checkpoint = self.directory.read_certificate().finalization.checkpoint
        recipe, states = self.directory.run.manifest.recipe, []
        for index, digest in enumerate(checkpoint.stripe_weights):
            data = read_object(
                self.get_weights_path(index), digest, get_weights_bytes(recipe, index)
            )
            if not self.has_optimizer:
                states.append(StripeState.from_weights(recipe, deserialize_weights(data)))
                continue
            optimizer = read_object(
                self.get_optimizer_path(index),
                checkpoint.stripe_optimizers[index],
                count_optimizer_bytes(recipe, len(recipe.get_stripe_range(index))),
            )
            states.append(StripeState.from_buffers(data, optimizer))
        return states


@dataclass(frozen=True)
class HistoryDirectory(ExportDirectory):
    """An export without updates. Its ledger continues beyond its certificate."""

    @property
    def checkpoints_path(self) -> Path:
        return self.root / "checkpoints"

    def get_checkpoint(self, round_number: int) -> CheckpointFiles:
        path = self.checkpoints_path / f"{round_number:010}"
        return CheckpointFiles(ExportDirectory(path, self.run))

    def list_checkpoints(self) -> list[CheckpointFiles]:
        """Return the complete ones, newest first."""
        paths = sorted(self.checkpoints_path.glob("[0-9]" * 10), reverse=True)
        checkpoints = (self.get_checkpoint(int(path.name)) for path in paths)
        return [item for item in checkpoints if item.directory.certificate_path.exists()]


@dataclass(frozen=True)
class HistoryReport:
    round_number: int
    # The last stored ledger entry.
    log_index: int
    # The latest round whose optimizer state is stored, or None if there is none.
    optimizer_round: int | None


def iterate_stored_entries(directory: ExportDirectory, first_index: int = 1) -> Iterator[bytes]:
    """Yield the unverified ledger from `first_index` up to a missing or damaged segment."""
    starts = (int(path.stem) for path in directory.list_segment_paths())
    start = max((index for index in starts if index <= first_index), default=first_index)
    with suppress_damage():
        while True:
            entries = directory.read_segment(start)
            yield from entries[max(0, first_index - start) :]
            start += len(entries)


async def download_history(
    session: Session, directory: HistoryDirectory, shards_path: Path
) -> HistoryReport:
    """Bring `directory` up to date. `shards_path` can spare the download of the shards.

    Objects precede the entries that name them, and deletions come last, so a failure at any point
    leaves what `directory` restored before.
    """
    if not (await Reader(session).fetch_status()).final_round:
        raise ConfigurationError(
            "the run has no final round yet, so no successor can start from it (`roundledger "
            "continue` resumes a copy of its nodes)"
        )
    certificate = None
    try:
        takedowns = await Reader(session).fetch_takedowns()
        await asyncio.to_thread(_copy_shards, shards_path, directory, takedowns)
        certificate = await _download_checkpoint(session, directory)
        takedowns = await Reader(session).fetch_takedowns()
        await export_dataset(session, directory, takedowns.removed, takedowns.training)
    finally:  # A run that has lost a group of aggregators still has its ledger.
        log_index = await _update_ledger(session, directory, certificate)
    optimizer_round = await asyncio.to_thread(_delete_old_checkpoints, directory)
    return HistoryReport(certificate.finalization.round_number, log_index, optimizer_round)


async def _fetch_later_certificate(
    session: Session, directory: HistoryDirectory
) -> tuple[VerifiedCertificate | None, VerifiedCertificate]:
    """Return the stored certificate, if any, and the server's, which must continue it."""
    held, certificate = None, await fetch_verified_certificate(session, directory.run)
    with suppress(VerificationError, ConfigurationError):
        held = directory.read_certificate()
    if held:
        check_succession(held.finalization, certificate.finalization)
    return held, certificate


async def _download_checkpoint(
    session: Session, directory: HistoryDirectory
) -> VerifiedCertificate:
    run, failed_rounds = directory.run, set[int]()
    downloader, state = Downloader(session, run.manifest), create_state(run)

    async def fetch_schedules(round_number: int) -> Sequence[Schedule]:
        """Only the ledger tells from which round an amendment applies."""
        if state.final_round < round_number and any(
            isinstance(item.body.action, AmendSchedule) for item in await fetch_orders(session, run)
        ):
            link = held.finalization.as_of if held else None
            await download_ledger(session, directory, link, finalization.as_of)
            entries = iterate_stored_entries(directory, state.log_index + 1)
            entry_count = finalization.as_of.log_index - state.log_index
            await asyncio.to_thread(deque, scan_ledger(state, islice(entries, entry_count)), 0)
        return state.list_schedules(round_number)

    directory.root.mkdir(parents=True, exist_ok=True)
    optimizers = OptimizerDownloader(downloader, fetch_schedules, directory.root)
    while True:
        held, certificate = await _fetch_later_certificate(session, directory)
        finalization = certificate.finalization
        round_number, checkpoint = finalization.round_number, finalization.checkpoint
        files = directory.get_checkpoint(round_number)
        if round_number in failed_rounds or len(failed_rounds) == MAX_OPTIMIZER_ATTEMPTS:
            break
        with suppress(NotFoundError):
            for index in range(run.manifest.recipe.stripe_count):
                data = await optimizers.fetch_state(finalization, index)
                await asyncio.to_thread(write_file, files.get_optimizer_path(index), data)
            break
        failed_rounds.add(round_number)
    for index, digest in enumerate(checkpoint.stripe_weights):
        data = await downloader.complete_download(
            downloader.plan_weights(index, round_number, digest)
        )
        await asyncio.to_thread(write_file, files.get_weights_path(index), data)
    write_proof_file(files.directory.certificate_path, CertificateEvidence(certificate.certificate))
    return certificate


async def _update_ledger(
    session: Session, directory: HistoryDirectory, weights_certificate: VerifiedCertificate | None
) -> int:
    """Return the last stored log index. Convictions and orders can follow the certificate."""
    held, latest = await _fetch_later_certificate(session, directory)
    # With a certificate beyond its weights, a backup could not be restored without `--round`.
    certificate = weights_certificate or latest
    as_of, last_index = certificate.finalization.as_of, session.position.log_index
    await download_ledger(session, directory, held.finalization.as_of if held else None, as_of)
    pages: list[Sequence[bytes]] = []
    log_index = as_of.log_index
    while log_index < last_index:
        request = EntriesRead(log_index + 1, min_log_index=last_index)
        if not (page := (await session.call_replica(READ_ENTRIES, request)).entries):
            raise VerificationError(f"the server lacks log_index={log_index + 1}")
        pages.append(page)
        log_index += len(page)
    log_index = await asyncio.to_thread(_append_entries, directory, as_of.log_index, pages)
    write_proof_file(directory.certificate_path, CertificateEvidence(certificate.certificate))
    return log_index


def _append_entries(
    directory: HistoryDirectory, base_index: int, pages: Sequence[Sequence[bytes]]
) -> int:
    """Store `pages` after `base_index`, and return the last index. No stored command is lost."""
    stored = list(iterate_stored_entries(directory, base_index + 1))
    pairs = enumerate(zip(stored, chain(*pages), strict=False))
    kept_count = next((offset for offset, (old, new) in pairs if old != new), len(stored))
    if any(stored[kept_count:]):
        raise ForkError(
            f"the server's ledger is a fork: it differs from that in {directory.root} at "
            f"log_index={base_index + kept_count + 1}; keep that backup, and use another directory"
        )
    truncate_ledger(directory, last_index := base_index + kept_count)
    for page in pages:
        if new_entries := page[last_index - base_index :]:
            directory.write_segment(last_index + 1, new_entries)
            last_index += len(new_entries)
        base_index += len(page)
    return last_index


def _copy_shards(source_path: Path, directory: HistoryDirectory, takedowns: Takedowns) -> None:
    """`export_dataset` then verifies the copies. Hard links would share later damage."""
    stored, specs = directory.stored_dataset, list_added_specs(takedowns.training)
    pairs = [(source_path, stored.shards_path)] if stored.recipe.shards else []
    for spec in specs:
        source, target = (open_added_dataset(i, spec) for i in (source_path, stored.shards_path))
        pairs.append((source.directory, target.directory))
    for source_directory, target_directory in pairs:
        target_directory.mkdir(parents=True, exist_ok=True)
        for path in source_directory.glob("shard-*.bin"):
            if not (target_directory / path.name).exists():
                write_file(target_directory / path.name, path.read_bytes())
    if takedowns.removed.ranges:  # The run directory's own shards keep those chunks.
        stored.erase_chunks(takedowns.removed)
        for dataset in stored.open_added(specs):
            dataset.erase_removed_chunks()


def _delete_old_checkpoints(directory: HistoryDirectory) -> int | None:
    """Keep the newest one, and the newest with an optimizer state. Return the latter's round."""
    checkpoints = directory.list_checkpoints()
    with_optimizer = [item.directory.root for item in checkpoints if item.has_optimizer][:1]
    for path in directory.checkpoints_path.iterdir():
        if path not in (checkpoints[0].directory.root, *with_optimizer):
            shutil.rmtree(path)
    return int(with_optimizer[0].name) if with_optimizer else None


def open_history(path: Path, run: Run) -> HistoryDirectory:
    """Return the history of the backup in `path`."""
    return HistoryDirectory(RunDirectory(path).history_path, run)
