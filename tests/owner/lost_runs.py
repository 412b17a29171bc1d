"""A scripted ledger, and the sources of `restore` that it leaves at any point of its history."""

from types import SimpleNamespace

from roundledger.ledger.certification import list_withdrawals
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.archive_source import download_archive_source
from roundledger.owner.recovery.history_directory import open_history
from roundledger.owner.recovery.sources import open_source
from roundledger.protocol import entries
from roundledger.protocol.certificates import CertificateEvidence
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.encoding import encode
from roundledger.protocol.orders import Order
from roundledger.server.aggregator.store.archive import encode_checked
from roundledger.server.aggregator.store.recovery_archive import LedgerSegment, RecoveryObjects
from roundledger.server.config import write_manifest
from roundledger.storage.closing_files import write_closing_file
from roundledger.storage.local_files import write_file
from roundledger.verify.evidence.proof_files import write_proof_file
from roundledger.verify.exporting.export_directory import ExportDirectory
from tests.audits.test_revision import build_finalization
from tests.ledger.test_related_runs import RunScript
from tests.support.related_runs import sign_closing

SEGMENT_ENTRY_COUNT = 7


class MemoryArchive:
    def __init__(self, is_listed):
        self.objects, self._is_listed = {}, is_listed

    async def read_object(self, key, max_bytes):
        return self.objects.get(key)

    async def list_keys(self, prefix):
        return sorted(key for key in self.objects if self._is_listed and key.startswith(prefix))


def iterate_segments(encoded_entries):
    for offset in range(0, len(encoded_entries), SEGMENT_ENTRY_COUNT):
        yield offset + 1, tuple(encoded_entries[offset : offset + SEGMENT_ENTRY_COUNT])


class LostRun(RunScript):
    """Each `save_*` method writes a source of the present ledger, and opens it."""

    def __init__(self, root, host_count=2):
        super().__init__(host_count=host_count)
        self.run, self.notes, self._root, self._path_count = self.keyed_run.run, [], root, 0
        directory = RunDirectory(root / "run")
        write_file(key_path := directory.owner_path / "owner.key", b"the owner's key")
        self.owner = SimpleNamespace(
            directory=directory, key=self.keyed_run.owner_key, key_path=key_path, run=self.run
        )

    def apply_order(self, action):
        order = Order(len(self.state.orders) + 1, action)
        self.apply(entries.ApplyOrder(self.keyed_run.owner_key.sign(self.run.run_id, order)))

    def build_certificate(self, round_number=None):
        return sign_closing(self.keyed_run, build_finalization(self, round_number)).body.certificate

    def save_certificate(self):
        write_proof_file(path := self._create_path(), CertificateEvidence(self.build_certificate()))
        return self._open_path(path)

    def save_closing(self, reason=ClosingReason.RESTORED, **fields):
        closing = sign_closing(
            self.keyed_run,
            build_finalization(self),
            advisories=tuple(self.state.advisories),
            convictions=tuple(self.state.convictions.values()),
            reason=reason,
            verdicts=list_verdicts(self.state),
            withdrawals=list_withdrawals(self.state),
            **fields,
        )
        write_closing_file(path := self._create_path(), closing)
        return self._open_path(path)

    def save_backup(self, encoded_entries=None, has_key=True):
        write_manifest(path := self._create_path(), self.run)
        if has_key:
            write_file(path / "owner/owner.key", self.owner.key_path.read_bytes())
        self._write_ledger(open_history(path, self.run), encoded_entries)
        return self._open_path(path)

    def save_export(self, encoded_entries=None):
        (export := ExportDirectory(self._create_path(), self.run)).write_manifest()
        self._write_ledger(export, encoded_entries)
        return self._open_path(export.root)

    def save_archive(self, first_index=1, certified_round=None, is_listed=True):
        """The archive lacks the segments before `first_index`."""
        self.archive, objects = MemoryArchive(is_listed), RecoveryObjects(None, self.run.run_id)
        for index, segment in iterate_segments(self.encoded_entries):
            if index >= first_index:
                data = encode_checked(LedgerSegment(index, segment))
                self.archive.objects[objects.format_segment_key(index)] = data
        certificate, link = self.build_certificate(certified_round), self.state.certificate_link
        key = objects.format_certificate_key(certificate.finalization.round_number, link.log_index)
        self.archive.objects[key] = encode_checked(certificate)
        return download_archive_source(self.archive, ExportDirectory(self._create_path(), self.run))

    def forge_entries(self, log_index):
        """Return the ledger with a `tick` at `log_index`, which may follow its end."""
        forged = list(self.encoded_entries)
        forged[log_index - 1 : log_index] = [
            encode(entries.Entry(self.time_ms + 1, entries.Tick()))
        ]
        return forged

    def _write_ledger(self, directory, encoded_entries):
        for index, segment in iterate_segments(encoded_entries or self.encoded_entries):
            directory.write_segment(index, segment)
        write_proof_file(directory.certificate_path, CertificateEvidence(self.build_certificate()))

    def _create_path(self):
        self._path_count += 1
        return self._root / f"source-{self._path_count}"

    def _open_path(self, path):
        return open_source(path, self.owner, self.notes.append)
