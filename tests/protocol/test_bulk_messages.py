import pytest

from roundledger.protocol.encoding import BulkMessage, decode, encode_buffers


class Batch(BulkMessage, frozen=True):
    name: str
    payloads: tuple[memoryview | None, ...]


@pytest.mark.parametrize("sizes", [(), (0,), (3, None, 70_000), (None, 1) * 20])
def test_buffers_decode_to_the_message_and_share_its_payloads(sizes):
    payloads = tuple(None if size is None else memoryview(b"\x90" * size) for size in sizes)
    buffers = encode_buffers(Batch("name", payloads))
    assert decode(b"".join(buffers), Batch) == Batch("name", payloads)
    assert {id(payload) for payload in payloads if payload is not None} <= set(map(id, buffers))
