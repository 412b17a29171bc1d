"""Which priority each response gets, on real sockets."""

import asyncio
from contextlib import closing

import pytest

from roundledger.network import link_scheduler
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.protocol.api.stripes import GET_DELTA, GET_WEIGHTS, ByteRange, ObjectRead
from roundledger.protocol.replies import QueuedError
from roundledger.protocol.rpc import Priority, call_priority
from tests.network.support import (
    ACTIVE_KEYS,
    DIGEST,
    ECHO,
    GET_ITEM,
    OBJECTS,
    Echo,
    EchoService,
    ItemRead,
    build_credential,
    build_request,
    run_without_stalls,
    start_http,
    start_peer,
    wait_until,
)
from tests.support.runs import derive_key

OBJECT_READ = ObjectRead(0, 1, DIGEST, max_bytes=50_000)
RATE = {"link_bytes_per_second": 10**9}


@pytest.fixture
def paced_priorities(monkeypatch):
    priorities, acquire_bytes = set(), LinkScheduler.acquire_bytes

    def record_priority(link, flow, priority, max_bytes):
        priorities.add(priority)
        return acquire_bytes(link, flow, priority, max_bytes)

    monkeypatch.setattr(LinkScheduler, "acquire_bytes", record_priority)
    return priorities


def create_service():
    async def read_object(read):
        return ByteRange(memoryview(OBJECTS[0])[read.offset :][: read.max_bytes], len(OBJECTS[0]))

    service = EchoService()
    for endpoint in (GET_WEIGHTS, GET_DELTA):
        service.bind(endpoint, read_object)
    return service


@pytest.mark.parametrize(
    ("endpoint", "message", "credential", "settings", "expected"),
    [
        (GET_DELTA, OBJECT_READ, build_credential(0), {}, set()),
        (GET_DELTA, OBJECT_READ, build_credential(0), RATE, {Priority.ROUND}),
        (GET_DELTA, OBJECT_READ, None, {}, {Priority.BULK}),
        (GET_DELTA, OBJECT_READ, build_credential(0, key_index=1), {}, {Priority.BULK}),
        (GET_WEIGHTS, OBJECT_READ, build_credential(0), {}, {Priority.JOINING}),
        (GET_WEIGHTS, OBJECT_READ, build_credential(2), {}, {Priority.BULK}),
        (GET_ITEM, ItemRead(1), None, {}, set()),
        (GET_ITEM, ItemRead(1), None, RATE, {Priority.STATUS}),
        (ECHO, Echo(), None, RATE, set()),
    ],
)
def test_priority_of_a_response(
    paced_priorities, endpoint, message, credential, settings, expected
):
    async def scenario():
        options = {"transport_options": {"credential": credential}, **settings}
        async with start_http(service=create_service(), **options) as fixture:
            await fixture.call(endpoint, message)

    run_without_stalls(scenario())
    assert paced_priorities == expected


def test_key_that_a_refresh_finds_gets_the_priority_of_rounds(paced_priorities, monkeypatch):
    async def refresh_keys():
        monkeypatch.setitem(ACTIVE_KEYS, 2, derive_key("participant", 2).public_key)

    async def scenario():
        options = {"credential": build_credential(2)}
        async with start_http(
            service=create_service(), transport_options=options, **RATE
        ) as fixture:
            fixture.server.refresh_keys = refresh_keys
            await fixture.call(GET_DELTA, OBJECT_READ)

    run_without_stalls(scenario())
    assert paced_priorities == {Priority.ROUND}


def test_verified_credential_admits_no_other_signature(paced_priorities):
    async def scenario():
        async with start_http(service=create_service()) as fixture:
            for key_index in (0, 1):
                fixture.transport.credential = build_credential(0, key_index)
                await fixture.call(GET_WEIGHTS, OBJECT_READ)

    run_without_stalls(scenario())
    assert paced_priorities == {Priority.JOINING, Priority.BULK}


@pytest.mark.parametrize(("priority", "is_paced"), [(Priority.ROUND, False), (Priority.BULK, True)])
def test_peer_paces_the_replies_to_a_repair(paced_priorities, priority, is_paced):
    async def scenario():
        call_priority.set(priority)
        async with start_peer() as fixture:
            requests = [Echo(bytes([index]) * 50_000) for index in range(3)]
            assert (
                await asyncio.gather(*(fixture.call(ECHO, item) for item in requests)) == requests
            )

    run_without_stalls(scenario())
    assert bool(paced_priorities) == is_paced


def test_reader_is_queued_behind_a_crowd_and_a_host_is_not(monkeypatch):
    async def download_object(port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with closing(writer):
            writer.write(build_request("GET", f"/v1/stripes/0/rounds/1/weights/{DIGEST.hex()}"))
            await reader.read()

    async def scenario():
        async with start_http(service=create_service(), link_bytes_per_second=200_000) as fixture:
            tasks = [asyncio.create_task(download_object(fixture.port)) for _ in range(20)]
            await wait_until(lambda: fixture.get_metric("requests_total") == len(tasks))
            fixture.transport.credential = build_credential(0)
            await fixture.call(GET_WEIGHTS, OBJECT_READ)
            fixture.transport.credential = None
            monkeypatch.setattr(link_scheduler, "MAX_QUEUE_WAIT_MS", 100)
            with pytest.raises(QueuedError) as refusal:
                await fixture.call(GET_WEIGHTS, OBJECT_READ)
            assert refusal.value.retry_after_ms >= 1000

    run_without_stalls(scenario())
