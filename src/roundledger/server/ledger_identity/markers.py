"""The files in which a replica records which log it has held. Every function blocks.

| File | Directory | Records |
|---|---|---|
| `origin.*` | Node | That it has held the ledger. An empty data directory may be a failed mount |
| `origin-tracked` | Node | That a missing `origin.*` proves a first start |
| `voter-changes.*` | Node | Its floor: how many changes of the voters it knows to be committed |
| `log/lost` | Data | That it started without its log, so its entries may be a lagging peer's |
| `log/anchor` | Data | A committed position, which no restored leader may replace |
| `log/stamp` | Data | The change time of `log/stamp.N`, which no copy of the directory preserves |

The first four are only names, so a damaged block cannot alter them.
"""

import logging
import re
from collections.abc import Iterable
from contextlib import closing
from typing import Literal, NamedTuple

from roundledger.consensus.log import LOG_START
from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.consensus.messages import LogPosition
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.server.replica.log.store import LOG_DIRECTORY
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from roundledger.storage.stamps import Stamp

# Releases up to 0.2.0 wrote neither this file nor `origin.*`, whether or not the run had begun.
TRACKING_FILE_NAME = "origin-tracked"
LOSS_MARKER_NAME = f"{LOG_DIRECTORY}/lost"
ANCHOR_FILE_NAME = f"{LOG_DIRECTORY}/anchor"
STAMP_FILE_NAME = f"{LOG_DIRECTORY}/stamp"

logger = logging.getLogger(__name__)


class OriginMarker(NamedTuple):
    # That of the log which this replica has held.
    origin: int = UNUSED_NONCE
    is_tracked: bool = True
    floor: int = 0

    @property
    def may_have_held_log(self) -> bool:
        return bool(self.origin) or not self.is_tracked


class _AnchorFile(Record, frozen=True):
    format_version: Literal[1]
    position: LogPosition


def read_origin_marker(node_disk: Disk | None, run_id: Digest) -> OriginMarker:
    if node_disk is None:
        return OriginMarker()
    pattern = re.compile(re.escape(_format_origin_prefix(run_id)) + "([0-9a-f]{14})")
    names = node_disk.list_files()
    origins = (int(match[1], 16) for match in map(pattern.fullmatch, names) if match)
    floor = _find_floor(names, run_id)
    return OriginMarker(next(origins, UNUSED_NONCE), TRACKING_FILE_NAME in names, floor)


def write_origin_marker(node_disk: Disk, run_id: Digest, origin: int) -> None:
    """Call this once the replica is active. Earlier, a crash could leave a marker and no log."""
    for name in f"{_format_origin_prefix(run_id)}{origin:014x}", TRACKING_FILE_NAME:
        _create_empty_file(node_disk, name)


def _find_floor(names: Iterable[str], run_id: Digest) -> int:
    prefix = _format_floor_prefix(run_id)
    suffixes = (name.removeprefix(prefix) for name in names if name.startswith(prefix))
    return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)


def write_floor(node_disk: Disk, run_id: Digest, floor: int) -> None:
    _create_empty_file(node_disk, f"{_format_floor_prefix(run_id)}{floor}")


def has_loss_marker(disk: Disk) -> bool:
    return LOSS_MARKER_NAME in _list_log_files(disk)


def write_loss_marker(disk: Disk) -> None:
    write_snapshot(disk, LOSS_MARKER_NAME, b"")


def read_anchor(disk: Disk) -> LogPosition:
    try:
        payload = read_snapshot(disk, ANCHOR_FILE_NAME)
    except MissingFileError:
        return LOG_START
    except StorageError as error:
        logger.warning("cannot read %s: %s", ANCHOR_FILE_NAME, error)
        return LOG_START
    check_encoded_version(ANCHOR_FILE_NAME, payload, _AnchorFile)
    return decode(payload, _AnchorFile).position


def write_anchor(disk: Disk, position: LogPosition) -> None:
    write_snapshot(disk, ANCHOR_FILE_NAME, encode(_AnchorFile(1, position)))


def is_copied_directory(disk: Disk) -> bool:
    """A damaged stamp counts as a copy. So does a missing one: releases up to 0.3.0 wrote none."""
    stamp = Stamp(disk, STAMP_FILE_NAME)
    return not (stamp.exists() and stamp.is_original())


def write_stamp(disk: Disk) -> None:
    Stamp(disk, STAMP_FILE_NAME).renew()


def mark_copied_directory(disk: Disk) -> None:
    """Declare what `is_copied_directory` cannot detect, as in a snapshot of the volume."""
    Stamp(disk, STAMP_FILE_NAME).mark_as_copy()


def _format_origin_prefix(run_id: Digest) -> str:
    return f"origin.{run_id.hex()[:16]}."


def _format_floor_prefix(run_id: Digest) -> str:
    return f"voter-changes.{run_id.hex()[:16]}."


def _list_log_files(disk: Disk) -> list[str]:
    return [f"{LOG_DIRECTORY}/{name}" for name in disk.list_files(LOG_DIRECTORY)]


def _create_empty_file(disk: Disk, name: str) -> None:
    with closing(disk.open_file(name, create=True)) as file:
        file.sync()
