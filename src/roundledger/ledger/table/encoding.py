"""Encodes a structure that holds a table and views of it, without copying the table's memory."""

from collections.abc import Sequence
from functools import partial
from operator import index
from typing import Any, TypeVar

import msgspec

from roundledger.ledger.table.storage import EncodedTable, RoundRows, Table
from roundledger.ledger.table.views import Contribution, ParticipantAudits
from roundledger.protocol.encoding import Buffer, BulkMessage, decode, encode_buffers
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.identifiers import ContributionId, RoundNumber

T = TypeVar("T")


class _Parts(BulkMessage, frozen=True):
    # The structure, and then `Table.list_buffers`.
    payloads: tuple[memoryview, ...]


def _encode_view(value: Any) -> object:
    if type(value) is ParticipantAudits:  # By far the most frequent one.
        return value.row
    match value:
        case Contribution():
            return value.round_number, value.contribution_id
        case RoundRows():
            return value.round_number
        case Table():
            return value.describe()
    raise NotImplementedError(f"the state cannot hold a {type(value).__name__}")


def _decode_view(
    table: Table, buffers: Sequence[memoryview], view_type: type, value: Any
) -> object:
    if view_type is ParticipantAudits:
        return ParticipantAudits(table, index(value))
    if view_type is Contribution:
        round_number, contribution_id = msgspec.convert(value, tuple[RoundNumber, ContributionId])
        return Contribution(table.get_round_rows(round_number), contribution_id)
    if view_type is RoundRows:
        return table.get_round_rows(RoundNumber(index(value)))
    table.load_contents(msgspec.convert(value, EncodedTable), buffers)
    return table


def encode_with_table(value: object, table: Table) -> list[Buffer]:
    """Return the parts of the encoding, which are valid until the table changes."""
    # The canonical encoder sorts keys, but the insertion order of dictionaries is state.
    structure = memoryview(msgspec.msgpack.encode(value, enc_hook=_encode_view))
    return encode_buffers(_Parts((structure, *table.list_buffers())))


def decode_with_table(data: Buffer, value_type: type[T]) -> T:
    structure, *buffers = decode(data, _Parts).payloads or (memoryview(b""),)
    decode_view = partial(_decode_view, Table(), buffers)
    try:
        return msgspec.msgpack.decode(structure, type=value_type, dec_hook=decode_view)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise DecodingError(f"malformed {value_type.__name__}: {error}") from error
