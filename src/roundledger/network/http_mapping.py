"""How requests map to URLs, in both directions."""

import re
from collections.abc import Mapping
from functools import cache
from typing import Any, Generic, TypeVar
from urllib.parse import quote

import msgspec
from msgspec import inspect

from roundledger.protocol.encoding import convert_to_json
from roundledger.protocol.replies import InvalidRequestError

MESSAGEPACK_TYPE = "application/vnd.msgpack"
# The run that a request is meant for, in hexadecimal. It is optional.
RUN_HEADER = "Roundledger-Run"
# The client's `PROTOCOL_VERSION`. It is optional unless the route has `needs_version`.
VERSION_HEADER = "Roundledger-Protocol"
# The result of `format_credential`, on a request with a body or for an object. It is optional.
CREDENTIAL_HEADER = "Roundledger-Credential"
# The fields of a `RangeRead` that travel in the `Range` header.
RANGE_FIELDS = ("offset", "max_bytes")
PATH_PARAMETER = re.compile(r"\{(\w+)\}")

T = TypeVar("T")


class Router(Generic[T]):
    """Finds the target of a method and a path. A template has one `{name}` per variable segment."""

    def __init__(self) -> None:
        self._static_targets: dict[tuple[str, str], T] = {}
        self._patterns: list[tuple[str, re.Pattern[str], T]] = []

    def add_route(self, method: str, template: str, target: T) -> None:
        parts = PATH_PARAMETER.split(template)
        if len(parts) == 1:
            self._static_targets[method, template] = target
            return
        parts[::2] = map(re.escape, parts[::2])
        parts[1::2] = [f"(?P<{name}>[^/]+)" for name in parts[1::2]]
        self._patterns.append((method, re.compile("".join(parts)), target))

    def find_route(self, method: str, path: str) -> tuple[T, dict[str, str]] | None:
        if (target := self._static_targets.get((method, path))) is not None:
            return target, {}
        for route_method, pattern, target in self._patterns:
            if route_method == method and (match := pattern.fullmatch(path)):
                return target, match.groupdict()
        return None


@cache
def _list_bytes_fields(request_type: type) -> frozenset[str]:
    def is_bytes(field_type: inspect.Type) -> bool:
        if isinstance(field_type, inspect.UnionType):
            return any(map(is_bytes, field_type.types))
        return isinstance(field_type, inspect.BytesType)

    fields = msgspec.structs.fields(request_type)
    return frozenset(field.name for field in fields if is_bytes(inspect.type_info(field.type)))


def parse_parameters(parameters: Mapping[str, str], request_type: type[T]) -> T:
    """Build a GET request from its path and query parameters."""
    values: dict[str, str | bytes] = dict(parameters)
    hashable_type: type = request_type
    for name in _list_bytes_fields(hashable_type) & parameters.keys():
        try:
            values[name] = bytes.fromhex(parameters[name])
        except ValueError as error:
            raise InvalidRequestError(f"parameter {name} is not hexadecimal") from error
    try:
        return msgspec.convert(values, request_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"malformed {request_type.__name__}: {error}") from error


def format_target(template: str, request: Any, omitted_fields: tuple[str, ...]) -> str:
    """Return the path and query that `parse_parameters` turns back into `request`."""
    path, query = template, []
    for name in request.__struct_fields__:
        value = getattr(request, name)
        if value is None or name in omitted_fields:
            continue
        text = str(int(value)) if isinstance(value, int) else quote(convert_to_json(value), safe="")
        if (placeholder := f"{{{name}}}") in path:
            path = path.replace(placeholder, text)
        else:
            query.append(f"{name}={text}")
    return f"{path}?{'&'.join(query)}" if query else path
