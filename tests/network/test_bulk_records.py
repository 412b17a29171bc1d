"""The records that carry large requests between nodes under TLS."""

import asyncio
import socket
import time

import pytest
import uvloop

from roundledger.network import peer_connection
from roundledger.network.bulk_records import KEY_BYTES, MAX_RECORD_BYTES, RecordReader, RecordWriter
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import UnavailableError
from tests.network.support import OBJECTS, start_peer, wait_until
from tests.network.test_peer_bulk import HASH_BATCH, bind_hash_batch, build_batch, compute_reply

KEY = bytes(range(KEY_BYTES))
MESSAGES = (b"a" * 100, b"a" * 100, b"", b"b" * MAX_RECORD_BYTES, b"c")


def encrypt_messages():
    writer = RecordWriter(KEY)
    parts = ([memoryview(message)[:7], memoryview(message)[7:]] for message in MESSAGES)
    return [bytes(writer.encrypt_record(item)) for item in parts]


def decrypt_stream(data, read_bytes=MAX_RECORD_BYTES, key=KEY):
    reader, data, plaintext = RecordReader(key), memoryview(data), bytearray()
    output = memoryview(bytearray(2 * MAX_RECORD_BYTES))
    while data:
        space = reader.view_free_space()
        count = min(len(space), len(data), read_bytes)
        space[:count], data = data[:count], data[count:]
        plaintext += reader.decrypt_input(count, output)
    assert not reader.count_missing_bytes()
    return plaintext


@pytest.mark.parametrize("read_bytes", [3, 121, 122, 4096, 2 * MAX_RECORD_BYTES])
def test_records_survive_any_division_into_reads(read_bytes):
    assert decrypt_stream(b"".join(encrypt_messages()), read_bytes) == b"".join(MESSAGES)


def test_equal_messages_have_other_ciphertexts():
    first, second, *_ = encrypt_messages()
    assert first[4:104] not in (second[4:104], MESSAGES[0])


@pytest.mark.parametrize("order", [(0, 0), (1, 0), (0, 2)])
def test_repeated_moved_or_dropped_record_is_refused(order):
    with pytest.raises(VerificationError, match="changed in transit"):
        decrypt_stream(b"".join(map(encrypt_messages().__getitem__, order)))


@pytest.mark.parametrize("offset", [0, 3, 4, 103, 119])
def test_changed_bit_is_refused(offset):
    data = bytearray(b"".join(encrypt_messages()))
    data[offset] ^= 1
    with pytest.raises(VerificationError):
        decrypt_stream(data)


def test_request_is_encrypted_on_the_socket_and_fails_if_changed(tmp_path, monkeypatch):
    sent, send_buffers, is_changed = bytearray(), socket.socket.sendmsg, False

    def record_buffers(connection, buffers):
        if is_changed:
            buffers[0][-1] ^= 1
        sent.extend(b"".join(buffers))
        return send_buffers(connection, buffers)

    async def scenario():
        nonlocal is_changed
        async with start_peer(tmp_path) as fixture:
            bind_hash_batch(fixture.service)
            batch = build_batch([3 * MAX_RECORD_BYTES])
            assert await fixture.call(HASH_BATCH, batch) == compute_reply(batch)
            assert len(sent) > 3 * MAX_RECORD_BYTES and OBJECTS[0][100:132] not in sent
            is_changed = True
            with pytest.raises(UnavailableError):
                await fixture.call(HASH_BATCH, batch)
            assert fixture.service.request_count == 1

    monkeypatch.setattr(socket.socket, "sendmsg", record_buffers)
    uvloop.run(scenario())


def test_the_kernel_collects_a_record_until_it_outlasts_a_tick(tmp_path, monkeypatch):
    thresholds, send_buffers = [], socket.socket.sendmsg
    set_threshold = peer_connection.set_read_threshold

    def record_threshold(connection, byte_count):
        thresholds.append(byte_count)
        set_threshold(connection, byte_count)

    def send_part(connection, buffers):
        """Withhold the rest of the first record until the receiver has lowered its threshold."""
        while thresholds and thresholds[-1] and len(thresholds) < 3:
            time.sleep(0.01)
        is_first = not thresholds
        sent_bytes = send_buffers(connection, [buffers[0][: 1000 if is_first else None]])
        while not thresholds:
            time.sleep(0.01)
        return sent_bytes

    async def scenario():
        async with start_peer(tmp_path) as fixture:
            bind_hash_batch(fixture.service)
            batch = build_batch([MAX_RECORD_BYTES - 1000])
            call = asyncio.create_task(fixture.call(HASH_BATCH, batch, timeout_ms=20_000))
            await wait_until(fixture.server.is_receiving)
            assert await call == compute_reply(batch)

    monkeypatch.setattr(peer_connection, "set_read_threshold", record_threshold)
    monkeypatch.setattr(socket.socket, "sendmsg", send_part)
    uvloop.run(scenario())
    assert thresholds[0] > MAX_RECORD_BYTES - 2000 and thresholds[-1] == 0
