"""Keeps a watcher's finding across restarts. The servers may prune or withhold what shows it."""

from pathlib import Path

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Unsigned
from roundledger.protocol.errors import ForkError, VerificationError
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.watch.tensor_check import WrongResultError


class StoredFinding(NamedRecord, frozen=True, kw_only=True):
    # The first round that rests on a false result. None: the finding is a fork.
    false_round: Unsigned | None = None
    message: str

    def build_error(self) -> VerificationError:
        return (ForkError if self.false_round is None else WrongResultError)(self.message)


def get_finding_path(directory: Path, run_id: Digest) -> Path:
    return directory / f"finding-{run_id.hex()[:16]}.bin"


def write_finding(path: Path, finding: StoredFinding) -> None:
    write_record_file(path, "watch-finding", finding)


def read_finding(path: Path) -> StoredFinding | None:
    if not path.exists():
        return None
    finding = read_record_file(path, "watch-finding", StoredFinding)
    message = f"{finding.message} (found earlier; delete {path} to check this run again)"
    return StoredFinding(false_round=finding.false_round, message=message)
