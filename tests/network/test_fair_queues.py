"""One address's backlog in a node's queue delays neither another address nor the nodes."""

import asyncio
import dataclasses
from contextlib import closing
from types import SimpleNamespace

import pytest
import uvloop

from roundledger.protocol.api.common import Reply
from roundledger.protocol.encoding import encode
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NODE_ADDRESS, caller_address
from roundledger.server.caching import SingleFlight
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.gateway.endpoints import RelayReply
from roundledger.server.gateway.relay import Relay
from roundledger.server.polls import ParkedPolls
from tests.aggregator.cluster import run_simulated
from tests.network.support import (
    GET_ITEM,
    POSITION,
    ItemRead,
    build_request,
    start_http,
    wait_until,
)


def start_as(address, function, *arguments):
    async def run_as_caller():
        caller_address.set(address)
        return await function(*arguments)

    return asyncio.create_task(run_as_caller())


async def run_pending_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


class RecordingQueue:
    def __init__(self, **options):
        self.semaphore, self.labels = FairSemaphore(**options), []

    async def take_turn(self, label):
        async with self.semaphore:
            self.labels.append(label)
            await asyncio.sleep(0)


def test_addresses_take_turns_and_the_nodes_leave_them_an_eighth():
    async def scenario():
        queue, addresses = RecordingQueue(), ["a"] * 4 + ["b"] + [NODE_ADDRESS] * 16
        await asyncio.gather(*(start_as(item, queue.take_turn, item[0]) for item in addresses))
        assert "".join(queue.labels) == "a" + "nnnnnnna" + "nnnnnnnb" + "nnaa"

    asyncio.run(scenario())


@pytest.mark.parametrize("is_poll", [False, True])
def test_paced_verification_or_poll_passes_the_backlog_of_another_address(is_poll):
    async def scenario():
        polls, resumed_addresses = ParkedPolls(), []

        async def wait_for_turn():
            await (polls.park_poll("key", 60_000) if is_poll else polls.pacer.wait_for_turn())
            resumed_addresses.append(caller_address.get())

        tasks = [start_as(address, wait_for_turn) for address in "a" * 1000 + "b"]
        await asyncio.sleep(0)
        polls.wake_polls(None)
        await asyncio.gather(*tasks)
        assert resumed_addresses.index("b") == 1

    asyncio.run(scenario())


def test_cancelled_and_expired_waiters_lose_no_permit():
    async def scenario():
        queue = RecordingQueue(timeout_ms=60_000)
        async with queue.semaphore:
            tasks = [start_as("a", queue.take_turn, label) for label in range(4)]
            await run_pending_tasks()
            tasks[1].cancel()
        tasks[0].cancel()  # After its grant, but before it has resumed.
        await asyncio.wait(tasks)
        assert queue.labels == [2, 3]
        queue = RecordingQueue(timeout_ms=1)
        async with queue.semaphore:
            with pytest.raises(UnavailableError, match="timeout_ms=1"):
                await queue.take_turn("expired")
        await queue.take_turn("later")
        assert queue.labels == ["later"]

    asyncio.run(scenario())


def test_nested_shared_computation_takes_the_turn_of_an_address_that_joins_it():
    async def scenario():
        queue, outer, inner = RecordingQueue(), SingleFlight(128), SingleFlight(128)

        async def load_value(key):
            await outer.compute(key, lambda: inner.compute(key, lambda: queue.take_turn(key)))

        async with queue.semaphore:
            tasks = [start_as("a", load_value, key) for key in range(64)]
            await run_pending_tasks()
            tasks += [start_as("b", load_value, 63), start_as("c", load_value, 64)]
            await run_pending_tasks()
        await asyncio.gather(*tasks)
        assert queue.labels[:3] == [0, 63, 64]

    asyncio.run(scenario())


def test_addresses_that_hold_all_shared_computations_leave_one_to_a_newcomer():
    async def scenario():
        flights, gate = SingleFlight(8), asyncio.Event()
        addresses = [*"aaaabbcde", *[NODE_ADDRESS] * 20, *"ae"]
        tasks = [start_as(x, flights.compute, i, gate.wait) for i, x in enumerate(addresses)]
        await run_pending_tasks()
        gate.set()
        *results, first_error, second_error = await asyncio.gather(*tasks, return_exceptions=True)
        assert set(results) == {True}
        assert type(first_error) is type(second_error) is UnavailableError

    asyncio.run(scenario())


def test_request_whose_client_has_disconnected_does_no_work():
    async def scenario():
        queue, waiting_requests = RecordingQueue(), []

        async def get_item(request):
            waiting_requests.append(request)
            await queue.take_turn(request.item_index)
            return request

        async with start_http() as fixture:
            fixture.service.bind(GET_ITEM, get_item)
            async with queue.semaphore:
                _, writer = await asyncio.open_connection("127.0.0.1", fixture.port)
                with closing(writer):
                    writer.write(build_request("GET", "/items/1"))
                    await wait_until(lambda: waiting_requests)
                await wait_until(lambda: fixture.get_metric("connections") == 0)
            await fixture.call(GET_ITEM, ItemRead(2))
        assert queue.labels == [2]

    uvloop.run(scenario())


@pytest.mark.parametrize("has_local_backlog", [False, True])
@run_simulated
async def test_gateway_relays_no_shared_read_under_an_address_with_a_backlog(has_local_backlog):
    async def call_node(_, endpoint, relayed, timeout_ms):
        await asyncio.sleep(1)
        if relayed.address == "a":
            raise UnavailableError("too many slow requests are in progress for a")
        return RelayReply(encode(Reply(POSITION)))

    relay = Relay(SimpleNamespace(call=call_node), "replica-0")
    endpoint = dataclasses.replace(GET_ITEM, reply_type=Reply)
    backlog = [start_as("a", relay.relay_request, endpoint, ItemRead(i + 1)) for i in range(8)]
    await asyncio.sleep(0.5 if has_local_backlog else 2)
    tasks = [start_as(address, relay.relay_request, endpoint, ItemRead(0)) for address in "ab"]
    *_, reply = await asyncio.gather(*backlog, *tasks, return_exceptions=True)
    assert reply == Reply(POSITION)


@run_simulated
async def test_backlog_at_another_gateway_delays_no_shared_read():
    is_backlog_served = asyncio.Event()

    async def call_node(_, endpoint, relayed, timeout_ms):
        if relayed.address == "backlogged":
            await is_backlog_served.wait()
        return RelayReply(encode(Reply(POSITION)))

    relay = Relay(SimpleNamespace(call=call_node), "replica-0")
    endpoint = dataclasses.replace(GET_ITEM, reply_type=Reply)
    tasks = [
        start_as(address, relay.relay_request, endpoint, ItemRead(0))
        for address in ("backlogged", "other")
    ]
    done, _ = await asyncio.wait(tasks[1:], timeout=4)
    is_backlog_served.set()
    await asyncio.gather(*tasks)
    assert done


@run_simulated
async def test_slow_node_gets_few_repeats_of_a_shared_read():
    addresses = []

    async def call_node(_, endpoint, relayed, timeout_ms):
        addresses.append(relayed.address)
        if relayed.address == "99":
            raise UnavailableError("too many slow requests are in progress for 99")
        await asyncio.sleep(10)
        return RelayReply(encode(Reply(POSITION)))

    relay = Relay(SimpleNamespace(call=call_node), "replica-0")
    endpoint = dataclasses.replace(GET_ITEM, reply_type=Reply)
    await asyncio.gather(
        *(start_as(str(index), relay.relay_request, endpoint, ItemRead(0)) for index in range(100))
    )
    assert addresses == ["0", "99", "98"]
