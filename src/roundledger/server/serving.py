"""What the process of a node and that of a gateway both need to serve clients."""

import asyncio
import logging
import signal
from collections.abc import Coroutine
from typing import Any, TypeVar

from msgspec.structs import replace

from roundledger.ledger.state import LedgerState
from roundledger.network import runtime
from roundledger.network.http_server import HttpServer
from roundledger.network.settings import HttpSettings, PeerSettings
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.signatures import PublicKey
from roundledger.protocol.upload_credentials import OWNER_INDEX

# Incoming connections cannot take the other file descriptors, which storage and calls need.
CLIENT_DESCRIPTOR_FRACTION = 0.75
PEER_DESCRIPTOR_FRACTION = 0.125
# They always leave this many: two for each open segment of an aggregator, and 128 for the rest.
MIN_RESERVED_DESCRIPTOR_COUNT = 384
# The most that a connection holds besides counted bodies. See journal/client-limits.md.
MAX_CONNECTION_BYTES = 256 * 1024
CONNECTION_MEMORY_FRACTION = 0.25

_Settings = TypeVar("_Settings", HttpSettings, PeerSettings)

logger = logging.getLogger(__name__)


def count_memory_connections() -> int:
    memory_bytes = int(runtime.read_memory_limit_bytes() * CONNECTION_MEMORY_FRACTION)
    return memory_bytes // MAX_CONNECTION_BYTES


def compute_client_fraction() -> float:
    """Return the part of a node's file descriptors that clients may take."""
    reserved_fraction = MIN_RESERVED_DESCRIPTOR_COUNT / runtime.raise_file_limit()
    free_fraction = 1 - PEER_DESCRIPTOR_FRACTION - reserved_fraction
    return min(CLIENT_DESCRIPTOR_FRACTION, max(free_fraction, PEER_DESCRIPTOR_FRACTION))


def limit_connections(settings: _Settings, descriptor_fraction: float) -> _Settings:
    max_count, cause = min(
        (int(runtime.raise_file_limit() * descriptor_fraction), "the limit on open files"),
        (count_memory_connections(), "the memory limit"),
    )
    if max_count >= settings.max_connections:
        return settings
    logger.warning("%s lowers max_connections=%d to %d", cause, settings.max_connections, max_count)
    return replace(settings, max_connections=max_count)


def find_active_key(state: LedgerState, participant_index: ParticipantIndex) -> PublicKey | None:
    if participant_index == OWNER_INDEX:
        return state.manifest.owner_key
    is_active = (
        participant_index in state.active_hosts or participant_index in state.active_auditors
    )
    return state.participants[participant_index].public_key if is_active else None


async def track_connection_count(server: HttpServer) -> None:
    while True:
        await asyncio.sleep(1)
        runtime.scale_garbage_collector(server.count_connections())


async def run_until_signal(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Cancel all of `coroutines` at SIGTERM or SIGINT, or when one ends. Raise its exception."""
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    tasks = [asyncio.create_task(item) for item in (*coroutines, stop_requested.wait())]
    finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    for task in finished_tasks:
        task.result()
