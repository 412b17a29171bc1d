"""What a backup keeps of a run's history: the ledger, the dataset and the latest checkpoint."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError
from roundledger.storage.local_files import write_file
from roundledger.training.aggregation import (
    StripeState,
    count_optimizer_bytes,
    deserialize_weights,
)
from roundledger.training.layout import get_weights_bytes
from roundledger.verify.downloads import fetch_optimizer_state, fetch_verified_certificate
from roundledger.verify.evidence.certificates import VerifiedCertificate, check_succession
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export import export_dataset
from roundledger.verify.exporting.export_directory import ExportDirectory, read_object
from roundledger.verify.exporting.export_ledger import (
    download_ledger,
    suppress_damage,
    truncate_ledger,
)

# Aggregators drop a final round's optimizer state once the next round is final.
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


def iterate_stored_entries(directory: ExportDirectory) -> Iterator[bytes]:
    """Yield the unverified ledger up to its first missing or damaged segment."""
    first_index = 1
    with suppress_damage():
        while True:
            yield from (entries := directory.read_segment(first_index))
            first_index += len(entries)


async def download_history(
    session: Session, directory: HistoryDirectory, shards_path: Path
) -> HistoryReport:
    """Bring `directory` up to date. `shards_path` can spare the download of the shards."""
    run = directory.run
    if not (await Reader(session).fetch_status()).final_round:
        raise ConfigurationError(
            "the run has no final round yet, so no successor can start from it (`roundledger "
            "continue` resumes a copy of its nodes)"
        )
    certificate = None
    try:
        certificate = await _download_checkpoint(session, directory)
    finally:  # A run that has lost a group of aggregators still has its ledger.
        log_index = await _update_ledger(session, directory, certificate)
    if run.manifest.recipe.shards:
        await asyncio.to_thread(_copy_shards, shards_path, directory.stored_dataset.shards_path)
    takedowns = await Reader(session).fetch_takedowns()
    await export_dataset(session, directory, takedowns.removed, takedowns.training)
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
    downloader = Downloader(session, run.manifest)
    while True:
        _, certificate = await _fetch_later_certificate(session, directory)
        finalization = certificate.finalization
        round_number, checkpoint = finalization.round_number, finalization.checkpoint
        files = directory.get_checkpoint(round_number)
        if round_number in failed_rounds or len(failed_rounds) == MAX_OPTIMIZER_ATTEMPTS:
            break
        with suppress(NotFoundError):
            for index in range(run.manifest.recipe.stripe_count):
                data = await fetch_optimizer_state(downloader, index, round_number, checkpoint)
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
    as_of = certificate.finalization.as_of
    await download_ledger(session, directory, held.finalization.as_of if held else None, as_of)
    segments: dict[int, tuple[bytes, ...]] = {}
    log_index, last_index = as_of.log_index, session.position.log_index
    while log_index < last_index:
        request = EntriesRead(log_index + 1, min_log_index=last_index)
        if not (entries := (await session.call_replica(READ_ENTRIES, request)).entries):
            raise VerificationError(f"the server lacks log_index={log_index + 1}")
        segments[log_index + 1] = entries
        log_index += len(entries)
    await asyncio.to_thread(truncate_ledger, directory, as_of.log_index)
    for first_index, entries in segments.items():
        await asyncio.to_thread(directory.write_segment, first_index, entries)
    write_proof_file(directory.certificate_path, CertificateEvidence(certificate.certificate))
    return log_index


def _copy_shards(source_path: Path, target_path: Path) -> None:
    """`export_dataset` then verifies the copies. Hard links would share later damage."""
    target_path.mkdir(exist_ok=True)
    for path in source_path.glob("shard-*.bin"):
        if not (target_path / path.name).exists():
            write_file(target_path / path.name, path.read_bytes())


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
    return HistoryDirectory(path / "history", run)
