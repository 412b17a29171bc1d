"""The messages between a fleet and its worker processes."""

import asyncio
from enum import StrEnum
from typing import TypeVar

import msgspec
from msgspec import Struct

from roundledger.client.download.weights_cache import DEFAULT_CACHE_BYTES
from roundledger.harness.scripted import HarnessEvent, ParticipantSpec
from roundledger.protocol.encoding import decode
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import SignedManifest

_LENGTH_BYTES = 4

T = TypeVar("T")


class FleetSettings(Struct, frozen=True):
    # Per process. With 0, slots are executed on the event loop, which is the cheapest way as long
    # as one execution takes only milliseconds.
    thread_count: int = 0
    # See `WeightsCache`.
    cache_bytes: int = DEFAULT_CACHE_BYTES
    transfers_every_delta: bool = True
    # The class names of the events to report. None: all of them.
    event_names: frozenset[str] | None = None


class FleetEvent(Struct, frozen=True, array_like=True):
    # `time.monotonic()`, which is comparable between the processes of one machine.
    time_seconds: float
    participant_index: ParticipantIndex
    event: HarnessEvent


class WorkerSetup(Struct, frozen=True):
    manifest: SignedManifest
    node_urls: dict[str, str]
    settings: FleetSettings


class Action(StrEnum):
    START = "start"
    STOP = "stop"
    PAUSE = "pause"
    RESUME = "resume"


class WorkerCommand(Struct, frozen=True):
    action: Action
    # START uses `specs`; the other actions use `participant_indexes`.
    specs: tuple[ParticipantSpec, ...] = ()
    participant_indexes: tuple[ParticipantIndex, ...] = ()


class WorkerReport(Struct, frozen=True):
    # How many messages, the setup included, the worker has carried out.
    completed_count: int
    events: list[FleetEvent]


def write_message(writer: asyncio.StreamWriter, message: Struct) -> None:
    data = msgspec.msgpack.encode(message)
    writer.write(len(data).to_bytes(_LENGTH_BYTES) + data)


async def read_message(reader: asyncio.StreamReader, message_type: type[T]) -> T:
    byte_count = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
    return decode(await reader.readexactly(byte_count), message_type)
