"""The state snapshot from which a replica restarts. It is derived from the log."""

import logging
from dataclasses import dataclass
from typing import Literal

import msgspec

from roundledger.ledger.snapshots import (
    compute_layout_digest,
    hash_encoded_state,
    list_canonical_parts,
)
from roundledger.ledger.state import LedgerState, create_state, decode_state
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot

SNAPSHOT_NAME = "state.snapshot"
_MESSAGEPACK_BIN_32 = b"\xc6"

logger = logging.getLogger(__name__)


@dataclass
class Snapshot:
    state: LedgerState
    # By executor: its contributions to final rounds that nobody re-executed.
    unaudited_counts: dict[ParticipantIndex, int]
    # A hash chain over the records of all final rounds, which have left the state.
    history_digest: Digest
    # An entry that an earlier process applied, which the ledger must therefore contain.
    known_link: ChainLink


class _Position(msgspec.Struct):
    run_id: Digest
    log_index: int
    chain_digest: Digest


class _AnyVersion(msgspec.Struct):
    """What versions 1 and 2 share. In version 1, `state` is the whole state."""

    format_version: Literal[1, 2]
    state: _Position


class StoredSnapshot(_AnyVersion):
    layout_digest: Digest
    unaudited_counts: dict[ParticipantIndex, int]
    history_digest: Digest
    # It is last for `encode_snapshot`.
    encoded_state: bytes


def create_snapshot(run: Run) -> Snapshot:
    state = create_state(run)
    return Snapshot(state, {}, run.run_id, state.link)


def encode_snapshot(snapshot: Snapshot) -> tuple[bytes, Digest]:
    """Return a `StoredSnapshot` and the digest of its state, which is copied only once."""
    state, counts = snapshot.state, snapshot.unaudited_counts
    position = _Position(state.run_id, state.log_index, state.chain_digest)
    stored = StoredSnapshot(
        2, position, compute_layout_digest(), counts, snapshot.history_digest, b""
    )
    # The canonical encoder has no integer keys.
    start = msgspec.msgpack.encode(stored).removesuffix(encode(b""))
    parts = list_canonical_parts(state)
    byte_count = sum(map(len, parts))
    payload = b"".join([start, _MESSAGEPACK_BIN_32, byte_count.to_bytes(4), *parts])
    return payload, hash_encoded_state(memoryview(payload)[-byte_count:])


def decode_snapshot(run: Run, payload: bytes) -> Snapshot:
    """For another release's layout, return the initial state with that snapshot's link."""
    check_encoded_version(SNAPSHOT_NAME, payload, _AnyVersion)
    header = decode(payload, _AnyVersion)
    if header.state.run_id != run.run_id:
        raise ConfigurationError(
            f"the data directory belongs to run {header.state.run_id.hex()}, "
            f"not to run {run.run_id.hex()}"
        )
    link = ChainLink(header.state.log_index, header.state.chain_digest)
    stored = decode(payload, StoredSnapshot) if header.format_version == 2 else None
    if stored is None or stored.layout_digest != compute_layout_digest():
        logger.info("rebuilding the state from the log: another release wrote %s", SNAPSHOT_NAME)
        return Snapshot(create_state(run), {}, run.run_id, link)
    state = decode_state(stored.encoded_state)
    return Snapshot(state, stored.unaudited_counts, stored.history_digest, link)


def load_snapshot(run: Run, disk: Disk) -> Snapshot:
    """Return the stored snapshot, or the initial one if there is none or it is damaged."""
    try:
        return decode_snapshot(run, read_snapshot(disk, SNAPSHOT_NAME))
    except MissingFileError:
        return create_snapshot(run)
    except (StorageError, DecodingError) as error:
        logger.warning("cannot use the state snapshot: %s", error)
        return create_snapshot(run)
