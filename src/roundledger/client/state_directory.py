"""The directory in which a volunteer keeps its key, the nodes' URLs and its weights."""

import os
import secrets
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from roundledger.client.invitation import Invitation
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.signatures import KEY_SEED_BYTES, SigningKey
from roundledger.storage.disk import StorageError, lock_directory
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    read_file,
    read_record_file,
    write_record_file,
)

FALLBACK_DIRECTORY_NAME = "roundledger-state"
_KEY_FILE_KIND = "participant-key"


def format_participant_id(invitation: Invitation) -> str:
    return f"{invitation.run_id.hex()[:16]}-{invitation.invite.body.participant_index}"


def get_key_path(state_directory: Path, invitation: Invitation) -> Path:
    return state_directory / f"{format_participant_id(invitation)}.key"


def find_state_directory(invitation: Invitation) -> Path:
    """Return the default directory that holds the key, or else the first writable one."""
    candidates = [root / format_participant_id(invitation) for root in _iterate_default_roots()]
    for directory in candidates:
        if os.access(get_key_path(directory, invitation), os.F_OK):
            return directory
    for directory in candidates:
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            if os.access(directory, os.W_OK):
                return directory
    raise ConfigurationError(
        f"cannot store a key in {' or '.join(map(str, candidates))}; "
        "name a writable directory with --state-directory"
    )


def _iterate_default_roots() -> Iterator[Path]:
    if state_home := os.environ.get("XDG_STATE_HOME"):
        yield Path(state_home) / "roundledger"
    else:
        with suppress(RuntimeError):  # Neither HOME nor the user database names a home.
            yield Path.home() / ".local" / "state" / "roundledger"
    with suppress(OSError):
        yield Path.cwd() / FALLBACK_DIRECTORY_NAME


@contextmanager
def lock_state_directory(directory: Path) -> Iterator[None]:
    """The lock protects only writes, so a directory that is read-only or full needs none."""
    with ExitStack() as stack:
        with suppress(StorageError):
            stack.enter_context(lock_directory(directory))
        yield


def read_record_kind(path: Path) -> str:
    """Return the KIND of the first line, `roundledger KIND VERSION`."""
    first_line = read_file(path, MAX_RECORD_FILE_BYTES).partition(b"\n")[0]
    return first_line.decode(errors="replace").removeprefix("roundledger ").partition(" ")[0]


def read_key(path: Path) -> SigningKey | None:
    if not path.exists():
        return None
    return SigningKey(read_record_file(path, _KEY_FILE_KIND, bytes, is_secret=True))


def create_key(path: Path) -> SigningKey:
    seed = secrets.token_bytes(KEY_SEED_BYTES)
    write_record_file(path, _KEY_FILE_KIND, seed, is_secret=True)
    return SigningKey(seed)
