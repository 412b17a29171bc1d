"""The directory in which a volunteer keeps its key, the nodes' URLs, a certificate and weights."""

import os
import secrets
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from roundledger.client.download.weights_files import format_directory_name
from roundledger.client.enrollment.invitation import Invitation
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.signatures import KEY_SEED_BYTES, SigningKey
from roundledger.protocol.versions import FormatVersionError
from roundledger.storage.disk import StorageError, lock_directory
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    read_file,
    read_record_file,
    write_record_file,
)

FALLBACK_DIRECTORY_NAME = "roundledger-state"
_KEY_FILE_KIND = "participant-key"
_SUCCESSOR_KEY_FILE_KIND = "successor-key"
_SUCCESSOR_FILE_KIND = "successor"


class _SuccessorKey(Record, frozen=True):
    """No token leads to a successor, so its key file holds all that joining it takes."""

    seed: bytes
    parent_run_id: Digest
    invitation: Invitation


def format_participant_id(invitation: Invitation) -> str:
    return f"{invitation.run_id.hex()[:16]}-{invitation.invite.body.name}"


def get_key_path(state_directory: Path, invitation: Invitation) -> Path:
    return state_directory / f"{format_participant_id(invitation)}.key"


def find_state_directory(invitation: Invitation) -> Path:
    return find_key_directory(format_participant_id(invitation))


def find_key_directory(key_name: str) -> Path:
    """Return the default directory that holds the key, or else the first writable one."""
    candidates = [root / key_name for root in iterate_default_roots()]
    for directory in candidates:
        if os.access(directory / f"{key_name}.key", os.F_OK):
            return directory
    for directory in candidates:
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            if os.access(directory, os.W_OK):
                with tempfile.TemporaryFile(dir=directory) as file:
                    file.write(b"0")  # It fails on a full disk.
                return directory
    raise ConfigurationError(
        f"cannot store a key in {' or '.join(map(str, candidates))}; "
        "name a writable directory with --state-directory"
    )


def find_state_home() -> Path | None:
    if state_home := os.environ.get("XDG_STATE_HOME"):
        return Path(state_home) / "roundledger"
    with suppress(RuntimeError):  # Neither HOME nor the user database names a home.
        return Path.home() / ".local" / "state" / "roundledger"
    return None


def iterate_default_roots() -> Iterator[Path]:
    if state_home := find_state_home():
        yield state_home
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
    return SigningKey(read_seed(path)) if path.exists() else None


def read_seed(path: Path) -> bytes:
    if record := _read_successor_key(path):
        return record.seed
    return read_record_file(path, _KEY_FILE_KIND, bytes, is_secret=True)


def _read_successor_key(path: Path) -> _SuccessorKey | None:
    if read_record_kind(path) != _SUCCESSOR_KEY_FILE_KIND:
        return None
    return read_record_file(path, _SUCCESSOR_KEY_FILE_KIND, _SuccessorKey, is_secret=True)


def write_seed(path: Path, seed: bytes) -> None:
    write_record_file(path, _KEY_FILE_KIND, seed, is_secret=True)


def create_key(path: Path) -> SigningKey:
    write_seed(path, seed := secrets.token_bytes(KEY_SEED_BYTES))
    return SigningKey(seed)


def delete_weights(directory: Path, invitations: Iterable[Invitation]) -> None:
    for item in invitations:
        shutil.rmtree(directory / format_directory_name(item.run_id), ignore_errors=True)


def save_successor(state_directory: Path, invitation: Invitation, successor: Invitation) -> None:
    """Make `successor` the run that follows that of `invitation`, instead of any other."""
    link_path = _get_link_path(state_directory, invitation)
    replaced = _find_successor(state_directory, invitation)
    if not (key_path := get_key_path(state_directory, replaced or invitation)).exists():
        create_key(key_path)  # The invite is unredeemed.
    record = _SuccessorKey(read_seed(key_path), invitation.run_id, successor)
    # First, because the disk may be full.
    delete_weights(state_directory, filter(None, (invitation, replaced)))
    successor_path = get_key_path(state_directory, successor)
    write_record_file(successor_path, _SUCCESSOR_KEY_FILE_KIND, record, is_secret=True)
    write_record_file(link_path, _SUCCESSOR_FILE_KIND, successor, is_secret=True)
    if replaced and replaced.run_id != successor.run_id:
        get_key_path(state_directory, replaced).unlink()  # The new file has the same key.


def list_invitations(state_directory: Path, invitation: Invitation) -> list[Invitation]:
    """Return `invitation` and those to the successors that this volunteer has followed since."""
    invitations = [invitation]
    while successor := _find_successor(state_directory, invitations[-1]):
        invitations.append(successor)
    return invitations


def find_latest_invitation(
    state_directory: Path, invitation: Invitation, run_id: Digest | None = None
) -> Invitation:
    return select_invitation(list_invitations(state_directory, invitation), run_id)


def select_invitation(invitations: list[Invitation], run_id: Digest | None) -> Invitation:
    """Return the one to `run_id`, or the last one if that is None."""
    if run_id and not (invitations := [item for item in invitations if item.run_id == run_id]):
        raise ConfigurationError(f"the invite has not led to run_id={run_id.hex()}")
    return invitations[-1]


def repair_links(state_directory: Path, invitations: list[Invitation]) -> None:
    """Write the missing or damaged `.successor` files of the result of `list_invitations`."""
    for invitation, successor in pairwise(invitations):
        if _read_link(path := _get_link_path(state_directory, invitation)) != successor:
            with suppress(RoundledgerError):  # The directory may be read-only or full.
                write_record_file(path, _SUCCESSOR_FILE_KIND, successor, is_secret=True)


def _get_link_path(state_directory: Path, invitation: Invitation) -> Path:
    return get_key_path(state_directory, invitation).with_suffix(".successor")


def _find_successor(state_directory: Path, invitation: Invitation) -> Invitation | None:
    """The `.successor` file names the present one of several. Without it, any key file does."""
    link = _read_link(_get_link_path(state_directory, invitation))
    if link and get_key_path(state_directory, link).exists():
        return link
    for path in sorted(state_directory.glob(f"*-{invitation.invite.body.name}.key")):
        if (record := _read_successor_key(path)) and record.parent_run_id == invitation.run_id:
            return record.invitation
    return None


def _read_link(path: Path) -> Invitation | None:
    """Return None if the file is missing or damaged."""
    try:
        read_record_file(path, _SUCCESSOR_FILE_KIND, Invitation)
    except FormatVersionError:
        raise
    except ConfigurationError:
        return None
    return read_record_file(path, _SUCCESSOR_FILE_KIND, Invitation, is_secret=True)
