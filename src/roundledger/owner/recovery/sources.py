"""The copies from which `restore` learns how a lost run ended. All are verified when read."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from pathlib import Path

from roundledger.client.local.state_directory import read_record_kind
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.history_directory import (
    HistoryDirectory,
    iterate_stored_entries,
    open_history,
)
from roundledger.protocol.certificates import Certificate
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import ExcludeData
from roundledger.server.config import MANIFEST_FILE
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.aggregation import StripeState
from roundledger.verify.checkpoints.checkpoint_files import WEIGHTS_NAME, load_checkpoint
from roundledger.verify.checkpoints.checkpoint_source import read_source
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate
from roundledger.verify.evidence.proof_files import CertificateEvidence, read_proof_file
from roundledger.verify.exporting.export_directory import ExportDirectory, open_export
from roundledger.verify.replaying.replay import derive_certified_stripes
from roundledger.verify.reporting import label_errors


@dataclass(frozen=True)
class StoredCheckpoint:
    source_name: str
    certificate: VerifiedCertificate
    # Raises `RoundledgerError` unless the source has all stripes, with the certified digests.
    load_stripes: Callable[[], Sequence[StripeState]]
    # If not, the stripes have an empty optimizer state.
    has_optimizer: bool = True

    @property
    def round_number(self) -> int:
        return self.certificate.finalization.round_number


@dataclass(frozen=True)
class Source:
    name: str
    # Besides those of `checkpoints`.
    certificates: Sequence[VerifiedCertificate] = ()
    checkpoints: Sequence[StoredCheckpoint] = ()
    ledger: ExportDirectory | None = None
    datasets: Sequence[StoredDataset] = ()
    # An `owner/`, whose exclusions a lost part of the ledger may have listed.
    owner_path: Path | None = None
    # Anybody can have written an export, so only the entries up to its certificate count.
    max_log_index: int | None = None
    # The number of exclusion orders that `fetch` has noted beside a checkpoint. Nobody signs it.
    exclusion_count: int = 0
    # Those of them that the checkpoint holds with the owner's signature.
    exclusions: Sequence[ExcludeData] = ()

    def iterate_entries(self) -> Iterator[bytes]:
        """Yield the unverified ledger up to its first missing or damaged segment."""
        return islice(
            iterate_stored_entries(self.ledger) if self.ledger else (), self.max_log_index
        )

    def list_certificates(self) -> list[VerifiedCertificate]:
        return [*self.certificates, *(item.certificate for item in self.checkpoints)]


def verify_own_certificate(certificate: Certificate, run: Run) -> VerifiedCertificate:
    verified = verify_certificate(certificate, run.manifest.owner_key)
    _check_run(verified.run, run)
    return verified


def _check_run(found: Run, run: Run) -> None:
    if found.run_id != run.run_id:
        raise VerificationError(f"it is of run {found.run_id.hex()}, not {run.run_id.hex()}")


def open_source(path: Path, run: Run) -> Source:
    """Open a run directory, a backup, an export, a checkpoint or a certificate file."""
    if not path.exists():
        raise ConfigurationError(f"{path} does not exist")
    if (path / WEIGHTS_NAME).exists() or path.suffix == Path(WEIGHTS_NAME).suffix:
        return _open_checkpoint(path, run)
    with label_errors(path):
        if not path.is_dir():
            if not isinstance(evidence := read_proof_file(path), CertificateEvidence):
                raise VerificationError("it is no certificate")
            return Source(str(path), [verify_own_certificate(evidence.certificate, run)])
        if not (path / MANIFEST_FILE).exists():
            raise VerificationError("it is no run directory, backup, export or checkpoint")
        if read_record_kind(path / MANIFEST_FILE) == "export":
            return _open_export(path, run)
        _check_run(RunDirectory(path).read_run(), run)
    return _open_run_directory(RunDirectory(path), run)


def _open_checkpoint(path: Path, run: Run) -> Source:
    def load_stripes() -> list[StripeState]:
        stripes = load_checkpoint(path, run.manifest.owner_key).weights.get_stripes()
        return [StripeState.from_weights(run.manifest.recipe, item) for item in stripes]

    certificate = load_checkpoint(path, run.manifest.owner_key).get_certificate()
    with label_errors(path):
        _check_run(certificate.run, run)
        exclusions = (source := read_source(path)).verify_exclusions(run)
    checkpoint = StoredCheckpoint(str(path), certificate, load_stripes, has_optimizer=False)
    return Source(
        str(path), [], [checkpoint], exclusion_count=source.exclusion_count, exclusions=exclusions
    )


def _open_export(path: Path, run: Run) -> Source:
    export = open_export(path, run.manifest.owner_key)
    _check_run(export.run, run)
    load_stripes = partial(derive_certified_stripes, path, run.manifest.owner_key)
    checkpoint = StoredCheckpoint(str(path), export.read_certificate(), load_stripes)
    log_index = checkpoint.certificate.finalization.as_of.log_index
    return Source(str(path), [], [checkpoint], export, [export.stored_dataset], None, log_index)


def open_history_source(name: str, history: HistoryDirectory) -> Source:
    checkpoints = [
        StoredCheckpoint(
            name, item.directory.read_certificate(), item.read_stripes, item.has_optimizer
        )
        for item in history.list_checkpoints()
    ]
    certificates = [history.read_certificate()] if history.certificate_path.exists() else []
    return Source(name, certificates, checkpoints, history, [history.stored_dataset])


def _open_run_directory(directory: RunDirectory, run: Run) -> Source:
    history = open_history_source(str(directory.path), open_history(directory.path, run))
    nodes = map(directory.get_node_directory, run.manifest.list_group_names(0))
    recipe = run.manifest.recipe
    datasets = [
        *history.datasets,
        *(StoredDataset(recipe, node.dataset_path, node.shards_path) for node in nodes),
        StoredDataset(recipe, directory.path / "dataset.txt", directory.shards_path),
    ]
    return replace(history, datasets=datasets, owner_path=directory.owner_path)
