"""What a plug-in's host remembers of its headers across restarts."""

import asyncio

import pytest

from roundledger.client.duties.signing_history import SigningHistory
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import write_record_file

ZERO, ONE = bytes(32), b"\1" * 32
FIRST, SECOND = (Header(Slot(1, ZERO, 0), 0, digest, ZERO) for digest in (ZERO, ONE))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "participant.headers"


def register_header(path, header, exclusions_digest=ZERO):
    return asyncio.run(SigningHistory(path).register_header(header, exclusions_digest))


def test_slot_takes_another_header_only_under_other_exclusions(path):
    assert register_header(path, FIRST)
    assert not register_header(path, SECOND)
    assert register_header(path, SECOND, ONE)
    assert not register_header(path, FIRST, ONE)


def test_headers_of_release_0_2_0_still_bind(path):
    write_record_file(path, "signed-headers", [FIRST])
    assert not register_header(path, SECOND)
    assert register_header(path, FIRST)
    assert not register_header(path, SECOND)


@pytest.mark.parametrize("offset", [0, 15, -40, -1])
def test_damaged_file_is_reported_and_replaced(path, offset):
    register_header(path, FIRST)
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    assert str(path) in str(SigningHistory(path).read_error)
    assert register_header(path, FIRST)
    assert not register_header(path, SECOND)


def test_header_that_cannot_be_recorded_is_not_signed(path):
    history = SigningHistory(path)
    path.mkdir()
    with pytest.raises(ConfigurationError, match="cannot"):
        asyncio.run(history.register_header(FIRST, ZERO))
    path.rmdir()
    assert asyncio.run(history.register_header(FIRST, ZERO))
    assert not register_header(path, SECOND)
