"""The encoding of a ledger state that is equal on all nodes, and the version of its layout."""

from functools import cache
from typing import Any

from msgspec import Raw, Struct, inspect, structs

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.encoding import encode_with_table
from roundledger.ledger.table.layout import describe_layout
from roundledger.ledger.table.storage import EncodedTable
from roundledger.protocol.digests import Digest, create_hasher, hash_values
from roundledger.protocol.encoding import Buffer, encode

# Raise this when a field of the state changes its meaning but keeps its name and type.
STATE_REVISION = 2


def list_canonical_parts(state: LedgerState) -> list[Buffer]:
    """Return the parts of `encode_canonical_state`, which share the memory of `state`."""
    canonical = structs.replace(_sort_sets(state), manifest=Raw(encode(state.manifest)))
    return encode_with_table(canonical, state.table)


def encode_canonical_state(state: LedgerState) -> bytes:
    """Return bytes that depend only on the ledger, not on the snapshot that `state` came from."""
    return b"".join(list_canonical_parts(state))


def hash_encoded_state(*parts: Buffer) -> Digest:
    hasher = create_hasher("state")
    for part in parts:
        hasher.update(part)
    return hasher.digest()


def hash_state(state: LedgerState) -> Digest:
    return hash_encoded_state(*list_canonical_parts(state))


@cache
def compute_layout_digest() -> Digest:
    """Return the version of encoded states. It changes with any field's name, type or position.

    A state of another layout must be derived again: decoding it would fill in defaults.
    """
    names = _list_names(inspect.multi_type_info([LedgerState, EncodedTable]))
    return hash_values("state-layout", STATE_REVISION, names, describe_layout())


def _list_names(item: object) -> list[str]:
    """Flatten a description from `msgspec.inspect` into the names of its types and fields."""
    match item:
        case inspect.Field():
            return [item.encode_name, *_list_names(item.type)]
        case inspect.Type():
            return [type(item).__name__, *_list_names(structs.astuple(item)), ""]
        case tuple():
            return [name for member in item for name in _list_names(member)]
    return []


@cache
def _list_fields_with_sets(struct_type: type[Struct]) -> list[str]:
    return [
        field.name
        for field in structs.fields(struct_type)
        if {"SetType", "FrozenSetType"} & set(_list_names(inspect.type_info(field.type)))
    ]


def _sort_sets(value: Any) -> Any:
    match value:
        case set() | frozenset():
            return sorted(value)
        case Struct() if names := _list_fields_with_sets(type(value)):
            changes = {name: _sort_sets(getattr(value, name)) for name in names}
            return structs.replace(value, **changes)
        case dict():
            return {key: _sort_sets(item) for key, item in value.items()}
        case list() | tuple():
            return [_sort_sets(item) for item in value]
    return value
