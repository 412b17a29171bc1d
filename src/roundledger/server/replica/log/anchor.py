"""A recent committed position of this replica's log, kept across restarts.

The commit index is 0 after every start. Without the anchor, a leader that was restored from an old
backup could then replace committed entries. A single replica anchors every write before it commits,
so that it can tell damage in its last entries from a torn write.
"""

import asyncio
import logging
from collections.abc import Callable
from typing import Literal, NoReturn

from roundledger.consensus.log import LOG_START, LogDivergedError
from roundledger.consensus.messages import LogPosition
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.server.replica.log.store import LOG_DIRECTORY
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot, write_snapshot

ANCHOR_FILE_NAME = f"{LOG_DIRECTORY}/anchor"
POLL_INTERVAL_MS = 100
MIN_WRITE_INTERVAL_MS = 2_000

logger = logging.getLogger(__name__)


class _AnchorFile(Record, frozen=True):
    format_version: Literal[1]
    position: LogPosition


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


def build_missing_entry_error(anchor: LogPosition) -> LogDivergedError:
    return LogDivergedError(
        f"the log lacks the committed entry {anchor.log_index}: restore the log directory, or "
        f"delete {ANCHOR_FILE_NAME} to continue without it"
    )


async def save_anchors(
    disk: Disk,
    find_anchor: Callable[[], LogPosition | None],
    timeout_ms: int,
    report_failure: Callable[[], None],
) -> NoReturn:
    saved_position = None
    while True:
        await asyncio.sleep(POLL_INTERVAL_MS / 1000)
        if (position := find_anchor()) is None or position == saved_position:
            continue
        timer = asyncio.get_running_loop().call_later(timeout_ms / 1000, report_failure)
        try:
            await asyncio.to_thread(write_anchor, disk, position)
            saved_position = position
        except StorageError as error:
            logger.debug("cannot write %s: %s", ANCHOR_FILE_NAME, error)
            report_failure()
        finally:
            timer.cancel()
        await asyncio.sleep(MIN_WRITE_INTERVAL_MS / 1000)
