"""The latest certificate that a volunteer has seen. It can expose a restored ledger."""

import asyncio
from contextlib import suppress
from pathlib import Path

from roundledger.protocol.certificates import Certificate, CertificateEvidence
from roundledger.protocol.errors import RoundledgerError
from roundledger.storage.local_files import read_record_file, write_record_file

# That of the files which `verify` and `restore` read.
_FILE_KIND = "proof"


class CertificateStore:
    """Without `path`, it stores nothing. A missing or damaged file counts as no certificate."""

    def __init__(self, path: Path | None = None) -> None:
        self._path = path
        self.certificate: Certificate | None = None
        if path:
            with suppress(RoundledgerError):
                [evidence] = read_record_file(path, _FILE_KIND, tuple[CertificateEvidence])
                self.certificate = evidence.certificate

    async def keep_if_newer(self, certificate: Certificate) -> None:
        held_index = self.certificate.finalization.as_of.log_index if self.certificate else 0
        if certificate.finalization.as_of.log_index <= held_index:
            return
        self.certificate = certificate
        if self._path:
            with suppress(RoundledgerError, OSError):  # The directory may be read-only or full.
                record = (CertificateEvidence(certificate),)
                await asyncio.to_thread(write_record_file, self._path, _FILE_KIND, record)
