"""Bodies built from the endpoint table cost a server no more than their size allows."""

import random
import sys
import tracemalloc
from unittest.mock import AsyncMock

import msgspec
import pytest
import uvloop
from msgspec import inspect

from roundledger.network import request_bodies
from roundledger.network.http_mapping import VERSION_HEADER
from roundledger.network.openapi import list_public_endpoints
from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import decode
from roundledger.protocol.rpc import Service
from roundledger.protocol.versions import PROTOCOL_VERSION
from tests.network.support import POSITION, build_request, send_raw_request, start_http

POST_ENDPOINTS = [item for item in list_public_endpoints() if item.route.method == "POST"]
BODY_BYTES = 128 * 1024
MAX_CALLS_PER_BYTE = 0.25
MAX_MEMORY_PER_BYTE = 40
MAX_REPLY_BYTES = 16 * 1024
LONG_TEXT = "\x01" * BODY_BYTES


def build_minimal_value(schema):
    """Return the shortest value of the type. A record's own validation may refuse it."""
    match schema:
        case inspect.UnionType():
            return None if schema.includes_none else build_minimal_value(schema.types[0])
        case inspect.StructType():
            return build_struct(schema, {})
        case inspect.TupleType():
            return list(map(build_minimal_value, schema.item_types))
        case inspect.CollectionType():
            return [build_minimal_value(schema.item_type)] * (schema.min_length or 0)
        case inspect.DictType():
            return {}
        case inspect.IntType():
            return schema.ge or 0
        case inspect.BytesType() | inspect.MemoryViewType():
            return bytes(schema.min_length or 0)
        case inspect.StrType():
            return "a" * (schema.min_length or 0)
        case inspect.EnumType():
            return next(iter(schema.cls)).value
        case inspect.BoolType():
            return False
    return None


def build_struct(schema, overrides):
    """An override is decoded first or, in an array, after as few fields as possible."""
    names = [item.encode_name for item in schema.fields if item.required or item.name in overrides]
    if not schema.array_like:
        fields = (item for item in schema.fields if item.required and item.name not in overrides)
        tag = {} if schema.tag is None else {schema.tag_field: schema.tag}
        return tag | overrides | {item.name: build_minimal_value(item.type) for item in fields}
    field_count = max((i + 1 for i, x in enumerate(schema.fields) if x.name in names), default=0)
    return [schema.tag] * (schema.tag is not None) + [
        overrides.get(item.name, build_minimal_value(item.type) if item.required else item.default)
        for item in schema.fields[:field_count]
    ]


def iterate_large_values(schema, generator, visited):
    """Yield a value for each way in which one part of the type can fill a body."""
    match schema:
        case inspect.UnionType():
            for member in schema.types:
                yield from iterate_large_values(member, generator, visited)
        case inspect.StructType() if schema.cls not in visited:
            visited.add(schema.cls)
            if not schema.array_like:
                yield {LONG_TEXT: 0}
            if schema.tag is not None:
                yield [LONG_TEXT] if schema.array_like else {schema.tag_field: LONG_TEXT}
            for field in schema.fields:
                for value in iterate_large_values(field.type, generator, visited):
                    yield build_struct(schema, {field.name: value})
        case inspect.CollectionType():
            item = build_minimal_value(schema.item_type)
            max_count = BODY_BYTES // len(msgspec.msgpack.encode(item))
            yield [item] * max_count
            yield [item] * min(schema.max_length or max_count, generator.randint(1, max_count))
            for value in iterate_large_values(schema.item_type, generator, visited):
                yield [value]
        case inspect.DictType():
            yield dict.fromkeys(map(str, range(BODY_BYTES // 8)), 0)
        case inspect.EnumType():
            yield LONG_TEXT


@pytest.mark.parametrize("endpoint", POST_ENDPOINTS, ids=lambda item: item.name)
def test_work_memory_and_reply_are_bounded_by_the_size_of_a_body(monkeypatch, endpoint):
    costs = []

    def measure_decoding(body, request_type):
        call_count = 0

        def count_call(frame, event, argument):
            nonlocal call_count
            call_count += event == "call"

        tracemalloc.start()
        sys.setprofile(count_call)
        try:
            return decode(body, request_type)
        finally:
            sys.setprofile(None)
            costs.append((call_count, tracemalloc.get_traced_memory()[1]))
            tracemalloc.stop()

    async def scenario():
        service = Service(lambda: POSITION)
        service.bind(endpoint, AsyncMock(return_value=Empty()), max_request_bytes=2 * BODY_BYTES)
        schema, headers = (
            inspect.type_info(endpoint.request_type),
            {VERSION_HEADER: PROTOCOL_VERSION},
        )
        async with start_http(service=service) as fixture:
            for value in iterate_large_values(schema, random.Random(endpoint.name), set()):
                body = msgspec.msgpack.encode(value)
                request = build_request("POST", endpoint.route.path, headers, body)
                response = await send_raw_request(fixture.port, request)
                assert response.status in (200, 400, 413), response.body
                assert len(response.body) <= MAX_REPLY_BYTES, f"{value!r:.300}"

    msgspec.msgpack.Decoder(endpoint.request_type)  # This caches the types' analysis.
    monkeypatch.setattr(request_bodies, "decode", measure_decoding)
    uvloop.run(scenario())
    call_counts, peak_sizes = zip(*costs, strict=True)
    assert max(call_counts) <= MAX_CALLS_PER_BYTE * BODY_BYTES
    assert max(peak_sizes) <= MAX_MEMORY_PER_BYTE * BODY_BYTES
