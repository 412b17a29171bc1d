"""Canonical MessagePack for hashed and signed data, and a JSON view of it for display."""

from collections.abc import Hashable
from enum import Enum
from functools import cache
from typing import Annotated, Any, TypeVar, cast

import msgspec

from roundledger.protocol.errors import DecodingError, truncate_message

T = TypeVar("T")

Buffer = bytes | bytearray | memoryview
MEBIBYTE = 1024 * 1024

# Integers stay exact in any language that parses them into a 64-bit float.
MAX_INTEGER = 2**53 - 1
Unsigned = Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)]
Positive = Annotated[int, msgspec.Meta(ge=1, le=MAX_INTEGER)]
Label = Annotated[str, msgspec.Meta(max_length=200)]


class Record(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A value that is hashed, signed or stored: an array of its fields in declaration order."""


class NamedRecord(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A value that is hashed, signed or stored: a map of the fields that differ from their default.

    A field that is added with a default therefore changes no earlier encoding. Subclasses set
    `kw_only=True` and declare their fields in alphabetical order, which is that of a canonical
    map. A default is None, False, 0 or empty. A union holds arrays only, so a member of `Command`
    or `Action` is a tagged `Record` whose one element is a `NamedRecord`.
    """


class Message(msgspec.Struct, frozen=True):
    """A request or reply: a map, so that a later release can add fields."""


class BulkMessage(Message, frozen=True):
    """A message whose last field is `payloads: tuple[memoryview | None, ...]`."""


_MESSAGEPACK_ARRAY_32, _MESSAGEPACK_BIN_32 = b"\xdd", b"\xc6"
_ENCODER = msgspec.msgpack.Encoder(order="deterministic")


@cache
def _get_decoder(value_type: Hashable) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(value_type)


def encode(value: object) -> bytes:
    """Return the canonical encoding of `value`."""
    return _ENCODER.encode(value)


def encode_buffers(value: object) -> list[Buffer]:
    """Return an encoding of `value` in parts, which share the payloads of a `BulkMessage`."""
    if not isinstance(value, BulkMessage):
        return [encode(value)]
    payloads = msgspec.structs.astuple(value)[-1]
    start = encode(msgspec.structs.replace(value, payloads=())).removesuffix(encode(()))
    buffers: list[Buffer] = [start + _MESSAGEPACK_ARRAY_32 + len(payloads).to_bytes(4)]
    for payload in payloads:
        if payload is None:
            buffers.append(encode(None))
        else:
            buffers += (_MESSAGEPACK_BIN_32 + len(payload).to_bytes(4), payload)
    return buffers


def decode(data: Buffer, value_type: type[T]) -> T:
    """Decode and validate `data`, which need not be canonical."""
    try:
        return cast(T, _get_decoder(cast(Hashable, value_type)).decode(data))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        message = f"malformed {value_type.__name__}: {truncate_message(str(error))}"
        raise DecodingError(message) from error


def decode_canonical(data: Buffer, value_type: type[T]) -> T:
    """Decode `data`, and reject it unless it is the only encoding of its value."""
    value = decode(data, value_type)
    if encode(value) != data:
        raise DecodingError(f"{value_type.__name__} is not canonically encoded")
    return value


def convert_to_json(value: object) -> Any:
    """Return `value` as JSON-compatible builtins, with named fields and hexadecimal bytes."""
    match value:
        case msgspec.Struct():
            fields = {
                name: convert_to_json(getattr(value, name)) for name in value.__struct_fields__
            }
            config = value.__struct_config__
            return fields if config.tag is None else {config.tag_field: config.tag, **fields}
        case bytes() | bytearray() | memoryview():
            return value.hex()
        case Enum():
            return value.value
        case dict():
            return {str(convert_to_json(key)): convert_to_json(item) for key, item in value.items()}
        case list() | tuple():
            return [convert_to_json(item) for item in value]
        case _:
            return value
