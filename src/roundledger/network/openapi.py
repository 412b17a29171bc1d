"""The OpenAPI 3.1 description of the public endpoints, generated from their types.

msgspec's own JSON Schema describes its JSON encoding (arrays for records, base64 for bytes).
Replies use the view of `convert_to_json` instead, so the schemas are built here.
"""

import importlib
import inspect as python_inspect
import pkgutil
from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from typing import Any

import msgspec
from msgspec import inspect

from roundledger.network.http_mapping import (
    MESSAGEPACK_TYPE,
    PATH_PARAMETER,
    RANGE_FIELDS,
    VERSION_HEADER,
)
from roundledger.network.http_pages import Page
from roundledger.network.http_stream import format_headers
from roundledger.protocol import api
from roundledger.protocol.replies import ERROR_TYPES, ErrorReply
from roundledger.protocol.rpc import Endpoint, Route

OPENAPI_PATH = "/v1/openapi.json"

_Document = dict[str, Any]


def _omit_none(**fields: object) -> _Document:
    return {name: value for name, value in fields.items() if value is not None}


class _SchemaBuilder:
    """Describes types in the JSON view, or as MessagePack if `is_packed`."""

    def __init__(self, components: _Document, *, is_packed: bool) -> None:
        self._components = components
        self._is_packed = is_packed
        self._names: dict[object, str] = {}

    def build_schema(self, info: inspect.Type) -> _Document:
        match info:
            case inspect.Metadata():
                return self.build_schema(info.type)
            case inspect.NoneType():
                return {"type": "null"}
            case inspect.BoolType():
                return {"type": "boolean"}
            case inspect.IntType() | inspect.FloatType():
                name = "integer" if isinstance(info, inspect.IntType) else "number"
                return _omit_none(type=name, minimum=info.ge, maximum=info.le)
            case inspect.StrType():
                return _omit_none(type="string", maxLength=info.max_length)
            case inspect.BytesType() | inspect.MemoryViewType():
                return self._build_bytes_schema(info.min_length, info.max_length)
            case inspect.EnumType():
                return {"enum": [member.value for member in info.cls]}
            case inspect.LiteralType():
                return {"enum": list(info.values)}
            case inspect.UnionType():
                return {"anyOf": [self.build_schema(member) for member in info.types]}
            case inspect.CollectionType():
                items = self.build_schema(info.item_type)
                return _omit_none(
                    type="array", items=items, minItems=info.min_length, maxItems=info.max_length
                )
            case inspect.TupleType():
                return _build_tuple_schema([self.build_schema(item) for item in info.item_types])
            case inspect.DictType():
                return {
                    "type": "object",
                    "additionalProperties": self.build_schema(info.value_type),
                }
            case inspect.StructType():
                return {"$ref": f"#/components/schemas/{self._register_struct(info)}"}
        raise TypeError(f"OpenAPI schemas do not support {info}")

    def _build_bytes_schema(self, min_length: int | None, max_length: int | None) -> _Document:
        if self._is_packed:
            return _omit_none(
                type="string", format="binary", minLength=min_length, maxLength=max_length
            )
        repetition = f"{{{min_length or 0},{max_length or ''}}}"
        return {"type": "string", "pattern": f"^([0-9a-f]{{2}}){repetition}$"}

    def _register_struct(self, info: inspect.StructType) -> str:
        if info.cls not in self._names:
            parts = (info.cls, *getattr(info.cls, "__args__", ()))
            name = "Packed" * self._is_packed + "".join(map(_format_type_name, parts))
            while name in self._components:  # Two modules can use one class name.
                name += "_"
            self._names[info.cls] = name
            self._components[name] = {}
            self._components[name] = self._build_struct_schema(info)
        return self._names[info.cls]

    def _build_struct_schema(self, info: inspect.StructType) -> _Document:
        fields = {} if info.tag is None else {str(info.tag_field): {"const": info.tag}}
        fields |= {field.name: self.build_schema(field.type) for field in info.fields}
        docstring = getattr(info.cls, "__origin__", info.cls).__doc__
        schema = _omit_none(description=docstring and python_inspect.cleandoc(docstring))
        if self._is_packed and info.array_like:
            items = [{"title": name} | fields[name] for name in fields]
            min_size = len(items) - sum(not field.required for field in info.fields)
            return schema | _build_tuple_schema(items) | {"minItems": min_size}
        optional = {field.name for field in info.fields if self._is_packed and not field.required}
        required = [name for name in fields if name not in optional]
        return schema | {"type": "object", "properties": fields, "required": required}


def _format_type_name(value_type: Any) -> str:
    """A union takes the name of its first member."""
    return str(getattr(value_type, "__name__", None) or value_type.__args__[0].__name__)


def _build_tuple_schema(items: list[_Document]) -> _Document:
    size = len(items)
    return _omit_none(type="array", prefixItems=items or None, minItems=size, maxItems=size)


class _OperationBuilder:
    def __init__(self) -> None:
        self.components: _Document = {}
        self._json = _SchemaBuilder(self.components, is_packed=False)
        self._packed = _SchemaBuilder(self.components, is_packed=True)

    def build_operation(self, endpoint: Endpoint[Any, Any], route: Route) -> _Document:
        operation: _Document = {
            "operationId": endpoint.name,
            "summary": endpoint.summary,
            "tags": [route.role or "every node"],
            "responses": self._build_responses(endpoint, route),
        }
        if route.method == "GET":
            return operation | {"parameters": self._build_parameters(endpoint, route)}
        schema = self._packed.build_schema(inspect.type_info(endpoint.request_type))
        content = {MESSAGEPACK_TYPE: {"schema": schema}}
        return operation | {"requestBody": {"required": True, "content": content}}

    def _build_parameters(self, endpoint: Endpoint[Any, Any], route: Route) -> list[_Document]:
        path_names = PATH_PARAMETER.findall(route.path)
        parameters = [
            {
                "name": field.name,
                "in": "path" if field.name in path_names else "query",
                "required": field.name in path_names or field.required,
                "schema": self._json.build_schema(inspect.type_info(field.type)),
            }
            for field in msgspec.structs.fields(endpoint.request_type)
            if not (route.immutable and field.name in RANGE_FIELDS)
        ]
        header_names: tuple[str, ...] = (
            ("Range", "If-Range", "If-None-Match") if route.immutable else ()
        )
        header_names += (VERSION_HEADER,) if route.needs_version else ()
        return parameters + [
            {"name": name, "in": "header", "schema": {"type": "string"}} for name in header_names
        ]

    def _build_responses(self, endpoint: Endpoint[Any, Any], route: Route) -> _Document:
        responses: _Document
        if route.immutable:
            content: _Document = {"application/octet-stream": {}}
            responses = {
                "200": {"description": "The whole object.", "content": content},
                "206": {"description": "The requested range.", "content": content},
                "304": {"description": "If-None-Match names the object."},
                "416": {"description": "The range starts at or after the object's end."},
            }
        else:
            responses = {"200": self._build_response("Success.", endpoint.reply_type)}
        descriptions = defaultdict(list)
        for code, error_type in ERROR_TYPES.items():
            descriptions[str(error_type.http_status)].append(f"`{code}`: {error_type.__doc__}")
        for status, lines in descriptions.items():
            responses[status] = self._build_response("\n\n".join(lines), ErrorReply)
        return responses

    def _build_response(self, description: str, reply_type: type) -> _Document:
        info = inspect.type_info(reply_type)
        content = {
            "application/json": {"schema": self._json.build_schema(info)},
            MESSAGEPACK_TYPE: {"schema": self._packed.build_schema(info)},
        }
        return {"description": description, "content": content}


def list_public_endpoints() -> list[Endpoint[Any, Any]]:
    """Return every endpoint of `protocol.api` that has a route."""
    names = (module.name for module in pkgutil.iter_modules(api.__path__, f"{api.__name__}."))
    values = (value for name in names for value in vars(importlib.import_module(name)).values())
    return list(dict.fromkeys(item for item in values if isinstance(item, Endpoint) and item.route))


def build_openapi(endpoints: Iterable[Endpoint[Any, Any]]) -> _Document:
    builder = _OperationBuilder()
    paths: defaultdict[str, _Document] = defaultdict(dict)
    for endpoint in endpoints:
        if route := endpoint.route:
            paths[route.path][route.method.lower()] = builder.build_operation(endpoint, route)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "roundledger",
            "version": "1",
            "description": "An operation's tag names the nodes that serve it. "
            "`/v1/run` lists their URLs.",
        },
        "paths": paths,
        "components": {"schemas": builder.components},
    }


@cache
def build_openapi_page() -> Page:
    body = msgspec.json.encode(build_openapi(list_public_endpoints()))
    return Page(
        body, format_headers({"Content-Type": "application/json", "Cache-Control": "no-store"})
    )
