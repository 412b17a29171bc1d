"""The copies from which `restore` learns how a lost run ended. All are verified when read."""

import hmac
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import islice
from pathlib import Path

from roundledger.client.local.state_directory import read_record_kind
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.applied_orders import read_applied_orders
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.history_directory import HistoryDirectory, open_history
from roundledger.protocol.certificates import Certificate
from roundledger.protocol.closing import ClosingStatement, verify_closing
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import ExcludeData, Order
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import Signed
from roundledger.server.aggregator.store.recovery_archive import RoundCheckpoint
from roundledger.server.config import MANIFEST_FILE
from roundledger.storage.closing_files import CLOSING_KIND, CLOSING_NAME, read_closing_file
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.aggregation import StripeState
from roundledger.verify.checkpoints.checkpoint_files import WEIGHTS_NAME, load_checkpoint
from roundledger.verify.checkpoints.checkpoint_source import read_source
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate
from roundledger.verify.evidence.closings import SignedClosing, get_last_certificate
from roundledger.verify.evidence.proof_files import CertificateEvidence, read_proof_file
from roundledger.verify.exporting.export_directory import ExportDirectory, open_export
from roundledger.verify.replaying.replay import derive_certified_stripes
from roundledger.verify.reporting import label_errors, require_regular_file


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
class DerivationRequest:
    target: RoundCheckpoint
    # Returns the amended schedules that apply to a round.
    list_schedules: Callable[[int], Sequence[Schedule]]
    # Returns the latest earlier round whose whole state any source stores, and that state.
    load_base: Callable[[], tuple[int, Sequence[StripeState]] | None]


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
    # The owner or the run's servers wrote it, so what no signature covers counts too.
    is_trusted: bool = False
    # `ledger` must contain this link, or else it is damaged or forged.
    ledger_link: ChainLink | None = None
    # It should have a certificate of every round that `ledger` finalizes.
    certifies_ledger: bool = False
    # Computes any round up to `last_round` from its updates, or raises `RoundledgerError`.
    derive_stripes: Callable[[DerivationRequest], Sequence[StripeState]] | None = None
    # Returns whether the run has added ledger entries since the source was opened.
    has_grown: Callable[[], bool] = lambda: False
    # Why a part of it could not be read.
    problems: Sequence[str] = ()
    # The number of exclusion orders that `fetch` has noted beside a checkpoint. Nobody signs it.
    exclusion_count: int = 0
    # Those of them that the checkpoint holds with the owner's signature.
    exclusions: Sequence[ExcludeData] = ()
    # Verified orders that the run is known to have applied.
    orders: Sequence[Signed[Order]] = ()

    @property
    def last_round(self) -> int:
        return max((item.finalization.round_number for item in self.list_certificates()), default=0)

    def list_certificates(self) -> list[VerifiedCertificate]:
        """Include those of its closing statements."""
        own = [*self.certificates, *(item.certificate for item in self.checkpoints)]
        return [*own, *(get_last_certificate(closing) for item in own for closing in item.closings)]

    def list_closings(self) -> list[ClosingStatement]:
        return [closing.body for item in self.list_certificates() for closing in item.closings]


def verify_own_certificate(certificate: Certificate, run: Run) -> VerifiedCertificate:
    verified = verify_certificate(certificate, run.manifest.owner_key)
    _check_run(verified.run, run)
    return verified


def _check_run(found: Run, run: Run) -> None:
    if found.run_id != run.run_id:
        raise VerificationError(f"it is of run {found.run_id.hex()}, not {run.run_id.hex()}")


def verify_own_closing(closing: SignedClosing, run: Run) -> VerifiedCertificate:
    """Return the statement's certificate, with the statement."""
    verify_closing(closing, run.run_id, run.manifest.owner_key)
    return get_last_certificate(closing)


def open_source(path: Path, owner: Owner, report_note: Callable[[str], None]) -> Source:
    """Open a run directory, a backup, an export, a checkpoint, a certificate or a statement."""
    run = owner.run
    if not path.exists():
        raise ConfigurationError(f"{path} does not exist")
    if (path / WEIGHTS_NAME).exists() or path.suffix == Path(WEIGHTS_NAME).suffix:
        return _open_checkpoint(path, run)
    with label_errors(path):
        if not path.is_dir():
            if read_record_kind(path) == CLOSING_KIND:
                return Source(str(path), [verify_own_closing(read_closing_file(path), run)])
            if not isinstance(evidence := read_proof_file(path), CertificateEvidence):
                raise VerificationError("it is no certificate")
            return Source(str(path), [verify_own_certificate(evidence.certificate, run)])
        if not (path / MANIFEST_FILE).exists():
            raise VerificationError("it is no run directory, backup, export or checkpoint")
        if read_record_kind(path / MANIFEST_FILE) == "export":
            return _open_export(path, run)
        _check_run(RunDirectory(path).read_run(), run)
    source = _open_run_directory(RunDirectory(path), run)
    if path.samefile(owner.directory.path) or _has_owner_key(RunDirectory(path), owner):
        return replace(source, orders=read_applied_orders(RunDirectory(path), run))
    report_note(
        f"{path} lacks the owner's key, so only what is signed counts: its ledger up to its "
        "certificate, and neither its owner/ nor its nodes."
    )
    paths = path.glob("nodes/replica-*/data")
    problems = [f"{item} is read only beside the owner's owner/" for item in islice(paths, 1)]
    return replace(source, is_trusted=False, owner_path=None, problems=problems)


def _has_owner_key(directory: RunDirectory, owner: Owner) -> bool:
    """Nobody else can have written such a directory, unless a link leads to the owner's file."""
    path = directory.owner_path / owner.key_path.name
    return (
        path.is_file()
        and path.resolve().is_relative_to(directory.path.resolve())
        and hmac.compare_digest(
            *(read_file(item, MAX_RECORD_FILE_BYTES) for item in (path, owner.key_path))
        )
    )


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
    certificate = export.read_certificate()

    def derive_stripes(request: DerivationRequest) -> list[StripeState]:
        return derive_certified_stripes(path, run.manifest.owner_key, request.target.round_number)

    return Source(
        str(path),
        [certificate],
        ledger=export,
        datasets=[export.stored_dataset],
        ledger_link=certificate.finalization.as_of,
        derive_stripes=derive_stripes,
    )


def open_history_source(name: str, history: HistoryDirectory) -> Source:
    checkpoints = [
        StoredCheckpoint(
            name, item.directory.read_certificate(), item.read_stripes, item.has_optimizer
        )
        for item in history.list_checkpoints()
    ]
    certificates = [history.read_certificate()] if history.certificate_path.exists() else []
    link = certificates[0].finalization.as_of if certificates else None
    datasets = [history.stored_dataset]
    return Source(
        name, certificates, checkpoints, history, datasets, is_trusted=True, ledger_link=link
    )


def _open_run_directory(directory: RunDirectory, run: Run) -> Source:
    history = open_history_source(str(directory.path), open_history(directory.path, run))
    nodes = map(directory.get_node_directory, run.manifest.list_group_names(0))
    recipe = run.manifest.recipe
    datasets = [
        *history.datasets,
        *(StoredDataset(recipe, node.dataset_path, node.shards_path) for node in nodes),
        StoredDataset(recipe, directory.path / "dataset.txt", directory.shards_path),
    ]
    certificates = list(history.certificates)
    if (path := directory.path / CLOSING_NAME).exists():
        with label_errors(path):
            closing = read_closing_file(require_regular_file(path))
            certificates.append(verify_own_closing(closing, run))
    return replace(
        history, certificates=certificates, datasets=datasets, owner_path=directory.owner_path
    )
