"""Finds the fields of a message or of a process's memory, and makes one of them wrong."""

import copy
from collections import deque
from collections.abc import Callable
from enum import Enum
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs

from roundledger.ledger.table.storage import Table
from roundledger.protocol.digests import DIGEST_BYTES

BUFFER_TYPES = (bytes, bytearray, memoryview)
# Simulated processes share these objects, so a change in one would be a fault of all.
SHARED_TYPE_SUFFIXES = (
    "BeaconChain",
    "Codec",
    "Context",
    "Endpoint",
    "Manifest",
    "Policy",
    "PolicyV2",
    "Program",
    "Recipe",
    "RecipeV2",
    "ManifestV2",
    "Run",
    "Settings",
    "SigningKey",
    "WholeDataset",
)


class Field(NamedTuple):
    # The attribute or the message that holds the field, such as `Applier.state`.
    holder: str
    # The names that lead from the holder to the field, without keys and indexes.
    path: str
    value: object
    store_value: Callable


def iterate_message_fields(message, holder, store_message):
    """Storing a field passes a changed copy of `message` to `store_message`."""
    return _iterate_fields(Field(holder, "", message, store_message), True, set())


def iterate_cached_fields(root):
    """Yield the digests, buffers, arrays and fields of records that `root` keeps in memory."""
    return _iterate_fields(Field("", "", root, None), False, set())


def iterate_all_fields(root):
    """Also yield the numbers and flags that are plain attributes."""
    return _iterate_fields(Field("", "", root, None), True, set())


def _iterate_fields(field, is_in_record, visited_ids):
    value = field.value
    if isinstance(value, int | float | str | Enum):
        if is_in_record:
            yield field
    elif isinstance(value, (*BUFFER_TYPES, np.ndarray)):
        if memoryview(value).nbytes >= (1 if is_in_record else DIGEST_BYTES):
            yield field
    elif id(value) not in visited_ids and not type(value).__name__.endswith(SHARED_TYPE_SUFFIXES):
        visited_ids.add(id(value))
        for child in _list_children(field):
            is_record = is_in_record or isinstance(value, Struct)
            yield from _iterate_fields(child, is_record, visited_ids)


def _list_children(field):
    holder, path, value, _ = field
    if isinstance(value, Struct):
        return [
            Field(holder, f"{path}.{name}", getattr(value, name), partial(_set_field, field, name))
            for name in value.__struct_fields__
        ]
    if isinstance(value, Table):
        return list(_iterate_table_fields(field))
    if isinstance(value, dict):
        items, store_item = value.items(), value.__setitem__
    elif isinstance(value, list | deque):
        items, store_item = enumerate(value), value.__setitem__
    elif isinstance(value, tuple):
        items, store_item = enumerate(value), partial(_set_tuple_item, field)
    elif isinstance(value, set) and all(isinstance(item, int) for item in value):
        items, store_item = ((item, item) for item in sorted(value)), partial(_set_member, value)
    elif type(value).__module__.startswith("roundledger.") and hasattr(value, "__dict__"):
        return [
            Field(
                f"{type(value).__name__}.{name}", "", item, partial(vars(value).__setitem__, name)
            )
            for name, item in vars(value).items()
        ]
    else:
        return []
    return [Field(holder, path, item, partial(store_item, key)) for key, item in items]


def _iterate_table_fields(field):
    """Yield each used cell. Its store changes the array in place, which views share."""
    holder, path, table, _ = field
    for name in (
        "first_id",
        "row_count",
        "header_blocks",
        "challenges",
        "participant_rows",
        "encoded_pool",
    ):
        yield Field(holder, f"{path}.{name}", getattr(table, name), partial(setattr, table, name))
    for name, array in table.get_used_arrays()._asdict().items():
        for column_name in array.dtype.names or [""]:
            column = array[column_name] if column_name else array
            for index in np.ndindex(column.shape) if column_name != "padding" else ():
                store_cell = partial(_set_cell, column, index)
                yield Field(holder, f"{path}.{name}.{column_name}", column.item(index), store_cell)


def _set_cell(column, index, item):
    """A bit beyond a narrow cell stands for its highest one."""
    fits = column.itemsize > 1 or -128 <= item < 128
    column[index] = item if fits else column[index] ^ np.int8(-128)


def _set_field(field, name, item):
    if not field.value.__struct_config__.frozen:
        setattr(field.value, name, item)
        return
    # The checkers may hold the same record.
    record = copy.copy(field.value)
    structs.force_setattr(record, name, item)
    field.store_value(record)


def _set_tuple_item(field, index, item):
    items = (*field.value[:index], item, *field.value[index + 1 :])
    field.store_value(tuple.__new__(type(field.value), items))


def _set_member(members, old_item, new_item):
    members.remove(old_item)
    members.add(new_item)


def draw_wrong_value(value, random):
    """Return `value` with one bit flipped, or another member of its enumeration."""
    match value:
        case Enum():
            return random.choice([item for item in type(value) if item is not value] or [value])
        case bool():
            return not value
        case int():
            return value ^ 1 << random.choice([0, 0, 1, 2, 3, 4, 10, 30])
        case float():
            return value * random.choice([0.5, 2.0]) + 1
        case str():
            return value[:-1] + chr(ord(value[-1:] or "0") ^ 1)
        case np.ndarray():
            data = draw_wrong_value(bytearray(value.tobytes()), random)
            array = np.frombuffer(data, value.dtype).reshape(value.shape)
            array.flags.writeable = value.flags.writeable
            return array
    data = bytearray(value)
    # The small fields of an encoded record precede its digests and signatures.
    byte_count = random.choice([len(data), min(len(data), DIGEST_BYTES)])
    data[random.randrange(byte_count)] ^= 1 << random.choice([0, random.randrange(8)])
    return type(value)(data)
