"""What a peer connection passes to its transport."""

from unittest.mock import Mock

import pytest

from roundledger.network.peer_connection import FRAGMENT_BYTES, FrameKind, PeerConnection
from roundledger.network.settings import PeerSettings
from tests.aggregator.cluster import run_simulated


class SendingConnection(PeerConnection):
    def __init__(self):
        super().__init__(None, PeerSettings())
        self._transport = Mock(is_closing=lambda: False, get_extra_info=lambda _: None)

    def handle_message(self, call_id, kind, data):
        raise AssertionError("no message arrives")


@pytest.mark.parametrize(("part_bytes", "buffer_count"), [(1000, 2), (FRAGMENT_BYTES // 4, 5)])
@run_simulated
async def test_only_small_parts_are_joined(part_bytes, buffer_count):
    """Each buffer becomes a TLS record, for which both ends release the interpreter lock."""
    connection, parts = SendingConnection(), [bytes(part_bytes)] * (200_000 // part_bytes)
    connection.send_message(1, FrameKind.REPLY, b"", parts)
    calls = connection._transport.writelines.call_args_list
    assert sum(len(call.args[0]) for call in calls) == buffer_count


@run_simulated
async def test_tick_after_a_tls_transport_has_dropped_its_socket():
    connection = SendingConnection()
    connection.send_message(1, FrameKind.REPLY, b"", [bytes(FRAGMENT_BYTES)])
    connection._check_silence()
    assert not connection._tick_timer.cancelled()
