"""Legal request bodies cannot take a node's event loop."""

import asyncio
import itertools
import weakref
from collections import Counter
from unittest.mock import AsyncMock

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.msgpack import Ext

from roundledger.network import request_bodies
from roundledger.network.body_items import MAX_CONTAINER_COUNT, MAX_ITEM_COUNT, count_items
from roundledger.network.http_connections import (
    BODY_BYTES_PER_TURN,
    BODY_TURNS_PER_ITERATION,
    ClientConnection,
    ClientLimits,
)
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.settings import HttpSettings
from roundledger.owner.takedown.planner import MAX_REMOVAL_BYTES
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.encoding import MEBIBYTE, Message, encode
from roundledger.protocol.orders import Order, RemoveData
from roundledger.protocol.replies import InvalidRequestError, TooLargeError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RoundReaders
from roundledger.server.replica.node import MAX_ORDER_REQUEST_BYTES
from tests.fuzzing.mutations import FUZZ_SETTINGS
from tests.network.support import (
    ECHO,
    POSITION,
    Echo,
    EchoService,
    build_credential,
    start_http,
    wait_until,
)
from tests.support.runs import derive_key


class Numbers(Message, frozen=True):
    values: tuple[int, ...]


SEND_NUMBERS = Endpoint("numbers", Numbers, Empty, "", Route(NodeRole.REPLICA, "POST", "/numbers"))


def test_address_that_has_used_its_decoding_time_is_refused_only_large_bodies(monkeypatch):
    async def scenario():
        service = EchoService()
        service.bind(SEND_NUMBERS, AsyncMock(return_value=Empty()), max_request_bytes=10**6)
        default_limit = HttpSettings().max_decoding_ms_per_second
        async with start_http(service=service, max_decoding_ms_per_second=default_limit) as fixture:
            calls = [fixture.call(SEND_NUMBERS, Numbers((0,) * 100_000)) for _ in range(8)]
            results = await asyncio.gather(*calls, return_exceptions=True)
            errors = [str(item) for item in results if isinstance(item, UnavailableError)]
            assert len(errors) == 7 and all("max_decoding_ms" in error for error in errors)
            assert await fixture.call(SEND_NUMBERS, Numbers((0,) * 9000)) == Empty()
            # Like an upload, it is large and has few values.
            assert await fixture.call(ECHO, Echo(bytes(100_000))) == Echo(bytes(100_000))

    # Each decoding takes 60 ms, and the second never ends.
    monkeypatch.setattr(request_bodies.time, "thread_time", itertools.count(step=0.06).__next__)
    monkeypatch.setattr(ClientLimits, "run", lambda _: asyncio.Event().wait())
    uvloop.run(scenario())


@pytest.mark.parametrize(("credential", "expected_count"), [(None, 1), (build_credential(0), 2)])
def test_decoded_values_count_against_the_memory_for_bodies(credential, expected_count):
    async def scenario():
        service, waiting_requests = EchoService(), []

        async def hold_request(request):
            waiting_requests.append(request)
            await service.gate.wait()
            return Empty()

        service.bind(SEND_NUMBERS, hold_request)
        options = {"transport_options": {"credential": credential}, "max_small_body_bytes": 10**6}
        async with start_http(service=service, **options) as fixture:
            # Each body has 10 kB, and its values count as 640 kB.
            request = Numbers((0,) * 10_000)
            tasks = [asyncio.create_task(fixture.call(SEND_NUMBERS, request)) for _ in range(2)]
            await wait_until(lambda: len(waiting_requests) + sum(x.done() for x in tasks) == 2)
            assert len(waiting_requests) == expected_count
            service.gate.set()
            await asyncio.gather(*tasks, return_exceptions=True)
            assert fixture.server._limits.small_body_share.used == 0

    uvloop.run(scenario())


@pytest.mark.parametrize("name", ["decoding_share", "json_share"])
def test_address_repays_excess_time_in_later_windows_and_delays_no_other(name):
    limits = HttpSettings(max_decoding_ms_per_second=100, max_json_ms_per_second=100)
    budget, admitted_ms = getattr(ClientLimits(limits, LinkScheduler()), name), 0
    for _ in range(60):
        if budget.has_capacity("a"):
            budget.charge_units("a", 1000)
            admitted_ms += 1000
        assert budget.has_capacity("b")
        budget.release_all()
    assert admitted_ms == 60 * 50


@given(
    st.recursive(
        st.none()
        | st.floats()
        | st.integers(-(2**63), 2**64 - 1)
        | st.sampled_from([0, 1, 2, 4, 8, 16, 31, 32, 255, 256, 70_000]).flatmap(
            lambda size: st.sampled_from([b"\x90" * size, "\x90" * size, Ext(-112, b"\x90" * size)])
        ),
        lambda items: st.lists(items, max_size=20) | st.dictionaries(st.text(), items),
    )
)
@settings(FUZZ_SETTINGS, max_examples=60)
def test_item_count_equals_the_number_of_encoded_values(value):
    def count_values(item):
        if isinstance(item, dict):
            return 1 + len(item) + sum(map(count_values, item.values()))
        return 1 + sum(map(count_values, item)) if isinstance(item, list) else 1

    assert count_items(data := encode(value)) == count_values(value)
    assert count_items(data[: len(data) // 2]) <= count_values(value)


def test_item_limits_admit_the_densest_orders_and_refuse_more():
    ranges = [(2 * index, 2 * index + 1) for index in range(4096)]
    assert count_items(encode(ranges)) == 1 + 3 * 4096
    assert count_items(encode([0] * MEBIBYTE)) == 1 + MEBIBYTE
    with pytest.raises(TooLargeError, match=f"values; the limit is {MAX_ITEM_COUNT}"):
        count_items(encode([0] * MAX_ITEM_COUNT))
    with pytest.raises(TooLargeError, match=f"arrays and maps.* is {MAX_CONTAINER_COUNT}"):
        count_items(encode([bytes(4 * MEBIBYTE), *[()] * MAX_CONTAINER_COUNT]))


@pytest.mark.parametrize("round_count", [4200, 147_000])
def test_densest_removal_order_is_accepted(round_count):
    readers = tuple(RoundReaders(number + 1, (0,)) for number in range(round_count))
    removal = RemoveData(NO_REMOVED_CHUNKS, readers)
    assert len(encode(removal)) <= MAX_REMOVAL_BYTES
    request = OrderRequest(derive_key("owner").sign(bytes(32), Order(1, removal)))

    async def scenario():
        service, handler = EchoService(), AsyncMock(return_value=SUBMIT_ORDER.reply_type(POSITION))
        service.bind(SUBMIT_ORDER, handler, max_request_bytes=MAX_ORDER_REQUEST_BYTES)
        async with start_http(service=service) as fixture:
            await fixture.call(SUBMIT_ORDER, request)
        assert handler.await_args.args[0].order.body.action.readers == readers

    uvloop.run(scenario())


def test_error_reply_is_short_and_does_not_keep_its_request(monkeypatch):
    class Request:
        pass

    requests, live_counts, send_response = weakref.WeakSet(), [], ClientConnection.send_response

    async def refuse_request(_):
        requests.add(request := Request())
        raise InvalidRequestError(f"start {'x' * 10**6} end {type(request).__name__}")

    async def count_live_requests(*arguments):
        live_counts.append(len(requests))
        await send_response(*arguments)

    async def scenario():
        async with start_http() as fixture:
            fixture.service.bind(ECHO, refuse_request)
            with pytest.raises(InvalidRequestError, match=r"start x{100,2000}\.{3}x{100,2000} end"):
                await fixture.call(ECHO, Echo())

    monkeypatch.setattr(ClientConnection, "send_response", count_live_requests)
    uvloop.run(scenario())
    assert live_counts == [0]


def test_long_bodies_arrive_in_a_bounded_number_of_parts_per_iteration(monkeypatch):
    advance_body, bytes_by_batch = ClientConnection._advance_body, Counter()
    body_bytes = 7 * BODY_BYTES_PER_TURN

    def record_input(connection, unread, byte_count):
        if len(unread) < body_bytes - 2 * BODY_BYTES_PER_TURN:
            bytes_by_batch[connection.limits.body_scheduler.batch_number] += byte_count
        advance_body(connection, unread, byte_count)

    async def scenario():
        async with start_http() as fixture:
            request = Echo(bytes(body_bytes), error_code="invalid")
            calls = [fixture.call(ECHO, request) for _ in range(16)]
            await asyncio.gather(*calls, return_exceptions=True)
            assert fixture.service.request_count == 16

    # On a loaded machine, one decoding can take a whole second's share.
    monkeypatch.setattr(request_bodies.time, "thread_time", itertools.count(step=0.06).__next__)
    monkeypatch.setattr(ClientConnection, "_advance_body", record_input)
    uvloop.run(scenario())
    assert len(bytes_by_batch) >= 16 * 2 / BODY_TURNS_PER_ITERATION
