"""The record of a load test: every request and reply, the ground truth and the final ledger.

Each file is a sequence of MessagePack values, each after its length as 4 big-endian bytes. Times
are `time.monotonic()` of the one machine on which all clients run.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, Literal, TypeVar

from msgspec import Struct

from roundledger.network.openapi import list_public_endpoints
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import SignedManifest
from roundledger.protocol.mirror import GET_MIRROR_OBJECT
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.versions import check_encoded_version

SUMMARY_FILE = "summary.bin"
LEDGER_FILE = "ledger.bin"
CALLS_DIRECTORY = "calls"
_LENGTH_BYTES = 4

ENDPOINTS = {endpoint.name: endpoint for endpoint in (*list_public_endpoints(), GET_MIRROR_OBJECT)}

T = TypeVar("T")


class BulkBytes(Struct, frozen=True, array_like=True):
    byte_count: int
    # `hash_object` of the bytes.
    digest: Digest


class Call(Struct, frozen=True, array_like=True):
    """One attempt at one node. With neither `reply` nor `error`, the client cancelled it.

    A reply is recorded even if the scenario then drops it, or if another attempt won. Only the
    request's `min_log_index` therefore tells what the client had seen.
    """

    # Unique to one start of one client, so clones and restarts differ.
    client_name: str
    # None for readers.
    participant_index: ParticipantIndex | None
    node_name: str
    endpoint_name: str
    start_seconds: float
    end_seconds: float
    # Encoded, with `StripeUpload.payload` and `ByteRange.data` emptied and described by `bulk`.
    # Each of `Duties.deltas` is replaced with its `hash_object`.
    request: bytes
    reply: bytes | None
    # Its position is None if no node sent it, as after a refused connection or a timeout.
    error: ErrorReply | None
    bulk: BulkBytes | None

    def decode_request(self) -> Any:
        return decode(self.request, ENDPOINTS[self.endpoint_name].request_type)

    def decode_reply(self) -> Any:
        """Return None if there is no reply."""
        if self.reply is None:
            return None
        return decode(self.reply, ENDPOINTS[self.endpoint_name].reply_type)


class ParticipantTruth(Struct, frozen=True):
    participant_index: ParticipantIndex
    group_name: str
    is_host: bool
    is_auditor: bool
    # An honest participant may be slow, offline, cloned or retrying, but signs nothing false.
    is_honest: bool
    # The rounds in which the scenario makes it honest, reachable and fast enough.
    due_rounds: tuple[int, ...]


class FaultRecord(Struct, frozen=True):
    kind: str
    # Node names, or names of participant groups.
    target_names: tuple[str, ...]
    start_seconds: float
    # None if the fault was never undone.
    end_seconds: float | None
    # For a fault that slows nodes: what status reported just before it was undone.
    status_problems: tuple[str, ...] = ()


class Summary(Struct, frozen=True):
    # The version of every file of the history.
    format_version: Literal[1]
    manifest: SignedManifest
    participants: tuple[ParticipantTruth, ...]
    # Every header that a cheater created and that differs from the honest result of its slot.
    fake_headers: tuple[Header, ...]
    # Faults that were injected from outside the load test are not listed.
    faults: tuple[FaultRecord, ...]
    # False if the load test stopped because the run made no progress.
    is_run_complete: bool
    # Relative to the history. None if no round became final.
    export_directory: str | None
    # The aggregators' settings.
    retention_rounds: int | None = None
    archive_sums: bool = False


def append_record(file: BinaryIO, value: object) -> None:
    data = encode(value)
    file.write(len(data).to_bytes(_LENGTH_BYTES) + data)


def write_records(path: Path, values: Iterable[object]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for value in values:
            append_record(file, value)


def iterate_records(path: Path, value_type: type[T]) -> Iterator[T]:
    with path.open("rb") as file:
        while prefix := file.read(_LENGTH_BYTES):
            yield decode(file.read(int.from_bytes(prefix)), value_type)


def read_summary(directory: Path) -> Summary:
    path = directory / SUMMARY_FILE
    data = path.read_bytes()[_LENGTH_BYTES:]
    check_encoded_version(path, data, Summary)
    return decode(data, Summary)


def iterate_entries(directory: Path) -> Iterator[bytes]:
    """Yield the ledger from index 1, as read through the API after all clients had stopped."""
    return iterate_records(directory / LEDGER_FILE, bytes)


def iterate_calls(directory: Path) -> Iterator[Call]:
    """Yield every call. Those of one client are in order of `end_seconds`."""
    for path in sorted((directory / CALLS_DIRECTORY).glob("*.bin")):
        yield from iterate_records(path, Call)
