"""Checks that a stored record of a final round is the one that belongs at its index."""

from msgspec import Struct

from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.history import ChainLink
from roundledger.server.replica.state.history_records import decompress_record


class _CommitPrefix(Struct, array_like=True):
    round_number: int


class _RoundPrefix(Struct, array_like=True):
    commit: _CommitPrefix
    link: ChainLink


class _RecordPrefix(Struct, array_like=True):
    """The first fields of both the details and the totals. Decoding skips the others."""

    final_round: _RoundPrefix


def unpack_record(record: bytes, round_number: int) -> bytes:
    """Return the content of `record`, or empty bytes unless it is intact and of `round_number`."""
    content = decompress_record(record)
    try:
        stored_number = decode(content, _RecordPrefix).final_round.commit.round_number
    except DecodingError:
        return b""
    return content if stored_number == round_number else b""


def find_link(content: bytes) -> ChainLink:
    return decode(content, _RecordPrefix).final_round.link
