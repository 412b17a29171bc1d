"""The state snapshot from which a replica restarts. It is derived from the log."""

import logging
from typing import Literal

import msgspec

from roundledger.ledger.state import LedgerState, create_state
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.manifest import Run
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot

SNAPSHOT_NAME = "state.snapshot"

logger = logging.getLogger(__name__)


class Snapshot(msgspec.Struct):
    format_version: Literal[1]
    state: LedgerState
    # By executor: its contributions to final rounds that nobody re-executed.
    unaudited_counts: dict[int, int]


def create_snapshot(run: Run) -> Snapshot:
    return Snapshot(1, create_state(run), {})


def encode_snapshot(snapshot: Snapshot) -> bytes:
    # Not the canonical encoder, which would lose the insertion order of the state's dictionaries.
    return msgspec.msgpack.encode(snapshot)


def load_snapshot(run: Run, disk: Disk) -> Snapshot:
    """Return the stored snapshot. Without a usable one, the whole log is applied again."""
    try:
        payload = read_snapshot(disk, SNAPSHOT_NAME)
        check_encoded_version(SNAPSHOT_NAME, payload, Snapshot)
        snapshot = decode(payload, Snapshot)
    except MissingFileError:
        return create_snapshot(run)
    except (StorageError, DecodingError) as error:
        logger.warning("rebuilding the state from the log: %s", error)
        return create_snapshot(run)
    if snapshot.state.run_id != run.run_id:
        raise ConfigurationError(
            f"the data directory belongs to run {snapshot.state.run_id.hex()}, "
            f"not to run {run.run_id.hex()}"
        )
    return snapshot
