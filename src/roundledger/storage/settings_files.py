"""TOML files that mirror frozen msgspec structs.

The comment above a field in the source is also its comment in a generated file, so each setting
is documented once.
"""

import difflib
import inspect
import json
import re
import tomllib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, get_args

import msgspec
import msgspec.inspect

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.versions import check_format_version, get_supported_version
from roundledger.storage.local_files import read_file, write_file

MAX_SETTINGS_BYTES = 1024 * 1024
# tomllib needs quadratic time for a dotted key, and a key cannot span lines.
MAX_KEY_DEPTH = 16
_KEY_PART = r"""[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_DEEP_KEY = re.compile(rf"(?:^|[\[{{,])(?:{_KEY_PART}\.){{{MAX_KEY_DEPTH}}}", re.MULTILINE)
_COMMENTED_FIELD = re.compile(r"^((?:    #.*\n)+)    (\w+):", re.MULTILINE)

StructT = TypeVar("StructT", bound=msgspec.Struct)


def read_settings(path: Path, settings_type: type[StructT]) -> StructT:
    """Parse and validate a TOML file, which may have CRLF line ends and a byte-order mark."""
    try:
        text = read_file(path, MAX_SETTINGS_BYTES).decode("utf-8-sig")
        if not text.strip():
            raise ConfigurationError(f"{path} is empty")
        if _DEEP_KEY.search(text):
            raise ValueError(f"a key has more than {MAX_KEY_DEPTH} parts")
        document = tomllib.loads(text)
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text: {error}") from error
    except RecursionError as error:
        raise ConfigurationError(f"{path} nests its arrays or tables too deeply") from error
    except ValueError as error:
        raise ConfigurationError(f"{path} is not valid TOML: {error}") from error
    version = document.get("format_version")
    if isinstance(version, int) and "format_version" in settings_type.__struct_fields__:
        check_format_version(path, version, get_supported_version(settings_type))
    return convert_settings(document, settings_type, str(path))


def update_settings_file(path: Path, values: Mapping[str, int], expected: msgspec.Struct) -> None:
    """Set keys, by their dotted names, and keep the comments. The result must be `expected`."""
    text = read_file(path, MAX_SETTINGS_BYTES).decode("utf-8-sig").replace("\r\n", "\n") + "\n"
    for dotted_name, value in values.items():
        table_name, _, name = dotted_name.rpartition(".")
        header, line = rf"^[ \t]*\[{re.escape(table_name)}\].*\n", f"{name} = {value}"
        text, count = re.subn(
            rf"({header}(?:(?![ \t]*\[).*\n)*?)[ \t]*{name}[ \t]*=[ \t]*\w+",
            rf"\g<1>{line}",
            text,
            flags=re.MULTILINE,
        )
        if not count:
            text, count = re.subn(header, rf"\g<0>{line}\n", text, flags=re.MULTILINE)
        if not count:
            text += f"[{table_name}]\n{line}\n"
    with suppress(ValueError, ConfigurationError):
        if convert_settings(tomllib.loads(text), type(expected), str(path)) == expected:
            write_file(path, text.encode())
            return
    raise ConfigurationError(
        f"cannot edit {path}; set {dict(values)} in it, and repeat the command"
    )


def convert_settings(document: Any, settings_type: type[StructT], source: str) -> StructT:
    """Validate nested dictionaries. Errors start with `source` and name the setting."""
    try:
        _check_names(document, msgspec.inspect.type_info(settings_type), "")
        return msgspec.convert(document, settings_type)
    except msgspec.ValidationError as error:
        message = str(error).replace("`$.", "`")
        choices = _list_choices(msgspec.inspect.type_info(settings_type), message)
        hint = f"; valid values: {', '.join(map(str, choices))}" if choices else ""
        raise ConfigurationError(f"{source}: {message:.500}{hint}") from error


def _iterate_members(item: msgspec.inspect.Type) -> Iterator[msgspec.inspect.Type]:
    """Look through unions and arrays."""
    if isinstance(item, msgspec.inspect.UnionType):
        for member in item.types:
            yield from _iterate_members(member)
    elif isinstance(item, msgspec.inspect.CollectionType):
        yield from _iterate_members(item.item_type)
    else:
        yield item


def _list_choices(root: msgspec.inspect.Type, message: str) -> list[object]:
    """Return the values of the enumeration, literal or tag at the path that ends `message`."""
    members, choices = [root], list[object]()
    for name in re.findall(r"[a-z_]\w*", message.rpartition(" - at ")[2]):
        tables = [item for item in members if isinstance(item, msgspec.inspect.StructType)]
        choices = [table.tag for table in tables if table.tag_field == name]
        fields = (field for table in tables for field in table.fields if field.encode_name == name)
        members = [member for field in fields for member in _iterate_members(field.type)]
    for member in members:
        if isinstance(member, msgspec.inspect.EnumType):
            choices += (item.value for item in member.cls)
        elif isinstance(member, msgspec.inspect.LiteralType):
            choices += member.values
    return list(dict.fromkeys(choices))


def _check_names(table: object, table_type: msgspec.inspect.Type, prefix: str) -> None:
    """Reject an unknown key, and suggest the nearest known one."""
    if not isinstance(table, dict) or not isinstance(table_type, msgspec.inspect.StructType):
        return
    field_types = {field.encode_name: field.type for field in table_type.fields}
    for name, value in table.items():
        if name not in field_types:
            matches = difflib.get_close_matches(name[:100].lower(), field_types, n=1)
            hint = f"did you mean {matches[0]}?" if matches else f"known: {', '.join(field_types)}"
            raise msgspec.ValidationError(f"unknown setting {prefix + name!r:.100}; {hint}")
        _check_names(value, field_types[name], f"{prefix}{name}.")


def format_settings(
    settings: msgspec.Struct,
    *,
    sparse_tables: tuple[str, ...] = (),
    key_comments: Mapping[str, str] | None = None,
) -> str:
    """Return the TOML text that `read_settings` turns back into `settings`.

    In tables whose name starts with one of `sparse_tables`, defaults are commented out, so that a
    later release can change them. `key_comments` documents the keys of dictionary fields.
    """
    return "\n".join(_format_table(settings, "", sparse_tables, key_comments or {})) + "\n"


def _format_table(
    table: msgspec.Struct,
    prefix: str,
    sparse_tables: tuple[str, ...],
    key_comments: Mapping[str, str],
) -> Iterator[str]:
    table_type: type = type(table)
    comments = _extract_comments(table_type)
    yield from (f"# {line}".rstrip() for line in inspect.cleandoc(table.__doc__ or "").splitlines())
    subtables = []
    for field in msgspec.structs.fields(table):
        value = getattr(table, field.name)
        if value is None:
            value = next(filter(msgspec.inspect.is_struct_type, get_args(field.type)), None)
        if isinstance(value, msgspec.Struct | dict | type):
            subtables.append((field.name, value))
            continue
        if field.name in comments:
            yield comments[field.name]
        if value is None:
            yield f"#{field.name} ="
        else:
            is_omitted = prefix.startswith(sparse_tables) and value == field.default
            yield f"{'#' if is_omitted else ''}{field.name} = {_format_value(value)}"
    for name, value in subtables:
        yield f"\n{'#' if isinstance(value, type) else ''}[{prefix}{name}]"
        if name in comments:
            yield comments[name]
        if isinstance(value, msgspec.Struct):
            yield from _format_table(value, f"{prefix}{name}.", sparse_tables, key_comments)
        elif isinstance(value, dict):
            yield from _format_dictionary(value, key_comments)
        else:
            yield from _format_absent_table(value)


def _format_dictionary(table: dict[str, object], key_comments: Mapping[str, str]) -> Iterator[str]:
    for key, value in table.items():
        if key in key_comments:
            yield f"# {key_comments[key]}"
        is_bare = re.fullmatch(r"[\w-]+", key, re.ASCII)
        yield f"{key if is_bare else _format_value(key)} = {_format_value(value)}"


def _format_absent_table(table_type: type) -> Iterator[str]:
    comments = _extract_comments(table_type)
    for field in msgspec.structs.fields(table_type):
        if field.name in comments:
            yield comments[field.name]
        has_value = field.default not in (None, msgspec.NODEFAULT)
        yield f"#{field.name} = {_format_value(field.default) if has_value else ''}".rstrip()


def _format_value(value: object) -> str:
    # JSON's scalars and arrays are valid TOML, except that TOML also escapes DEL.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


@cache
def _extract_comments(table_type: type) -> dict[str, str]:
    matches = _COMMENTED_FIELD.findall(inspect.getsource(table_type))
    return {name: inspect.cleandoc(comment) for comment, name in matches}
