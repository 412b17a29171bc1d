"""Failover, hedging and backoff against scripted nodes."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random

import pytest

from roundledger.client.calls.session import Session
from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import GET_STATUS, READ_ENTRIES, EntriesRead
from roundledger.protocol.api.stripes import (
    GET_DELTA,
    GET_SUM,
    GET_UPDATES,
    GET_WEIGHTS,
    UPLOAD_STRIPE,
    ObjectRead,
)
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    Position,
    QueuedError,
    RoundClosedError,
    UnavailableError,
)
from roundledger.protocol.rpc import progress_listener
from tests.simulation.loop import SimulatedLoop

NAMES = ["a", "b", "c", "d", "e"]
SILENT_MS = 10**9


class ScriptedTransport:
    def __init__(self):
        self.latencies_ms = dict.fromkeys(NAMES, 1)
        self.errors = {}
        self.log_index = 0
        self.called_names = []
        self.requests = []

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        self.called_names.append(node_name)
        self.requests.append(request)
        await asyncio.sleep(min(timeout_ms, self.latencies_ms[node_name]) / 1000)
        if timeout_ms < self.latencies_ms[node_name]:
            raise UnavailableError("timeout")
        if node_name in self.errors:
            raise self.errors[node_name]
        return Reply(Position(0, self.log_index))


@pytest.fixture
def loop():
    loop = SimulatedLoop()
    yield loop
    loop.close()


@pytest.fixture
def transport():
    return ScriptedTransport()


@pytest.fixture
def session(transport):
    session = Session(transport, NAMES, Random(0), affinity=0)
    session.min_hedge_ms = 100
    return session


def read_status(loop, session):
    return loop.run_until_complete(session.call_replica(GET_STATUS, Read()))


def test_clients_spread_evenly_also_after_a_failure(loop, transport):
    transport.errors["a"] = UnavailableError("refused")
    for affinity in range(100):
        read_status(loop, Session(transport, NAMES, Random(0), affinity=affinity))
    assert Counter(transport.called_names) == {"a": 20, "b": 25, "c": 25, "d": 25, "e": 25}


def test_clients_call_a_busy_node_only_when_the_others_fail(loop, transport):
    for affinity in range(100):
        session = Session(transport, NAMES, Random(0), affinity=affinity)
        session.busy_node_name = "a"
        read_status(loop, session)
    assert Counter(transport.called_names) == {"b": 25, "c": 25, "d": 25, "e": 25}
    transport.errors = dict.fromkeys("bcde", UnavailableError("refused"))
    read_status(loop, session)
    assert transport.called_names[-1] == "a"


def test_silent_nodes_are_hedged_avoided_and_tried_again_later(loop, transport, session):
    transport.latencies_ms |= {"a": SILENT_MS, "b": SILENT_MS}
    read_status(loop, session)
    assert loop.time() == pytest.approx(0.201)
    transport.latencies_ms["a"] = 1
    read_status(loop, session)
    loop.run_until_complete(asyncio.sleep(60))
    read_status(loop, session)
    assert transport.called_names == ["a", "b", "c", "c", "a"]


def test_silent_node_is_avoided_although_each_call_is_cancelled_before_its_hedge(
    loop, transport, session
):
    transport.latencies_ms["a"] = 90
    read_status(loop, session)
    transport.latencies_ms["a"] = SILENT_MS
    for timeout_seconds in (0.05, 0.2):
        call = session.call_replica(GET_STATUS, Read())
        with pytest.raises(TimeoutError):
            loop.run_until_complete(asyncio.wait_for(call, timeout_seconds))
    read_status(loop, session)
    assert transport.called_names == ["a", "a", "a", "b"]


@pytest.mark.parametrize(("latency_ms", "expected"), [(1, "a"), (900, "b")])
def test_node_that_holds_an_upload_until_the_seal_is_avoided(
    loop, transport, session, latency_ms, expected
):
    transport.latencies_ms["a"] = latency_ms
    transport.errors = dict.fromkeys(NAMES, RoundClosedError("sealed"))
    for _ in range(2):
        with pytest.raises(RoundClosedError):
            loop.run_until_complete(session.call(NAMES, UPLOAD_STRIPE, Read(), hedge_ms=1000))
    assert transport.called_names == ["a", expected]


def test_silent_node_is_avoided_although_congestion_delays_the_hedge_beyond_each_download(
    loop, transport, session
):
    transport.latencies_ms["a"], session.is_congested = SILENT_MS, True
    for _ in range(2):
        call = session.call(NAMES, GET_DELTA, ObjectRead(0, 1, bytes(32)))
        with suppress(TimeoutError):
            loop.run_until_complete(asyncio.wait_for(call, 3))
    assert transport.called_names == ["a", "b"]


@pytest.mark.parametrize(("delta_ms", "expected_names"), [(1_500, ["a"]), (1, ["a", "b"])])
def test_first_upload_may_take_as_long_as_the_download_of_a_delta(
    loop, transport, session, delta_ms, expected_names
):
    session.record_latency(GET_DELTA.name, delta_ms)
    transport.latencies_ms["a"] = 1_500
    call = session.call(NAMES, UPLOAD_STRIPE, Read(), hedge_ms=400, deadline_ms=1_600)
    loop.run_until_complete(call)
    assert transport.called_names == expected_names


def test_long_poll_is_hedged_only_when_overdue_and_does_not_wait_again(loop, transport, session):
    transport.latencies_ms["a"] = SILENT_MS
    loop.run_until_complete(session.call_replica(READ_ENTRIES, EntriesRead(1, wait_ms=2_000)))
    assert [request.wait_ms for request in transport.requests] == [2_000, 0]
    assert loop.time() == pytest.approx(2.101)


@pytest.mark.parametrize(("latency_ms", "expected_names"), [(350, ["a"]), (SILENT_MS, ["a", "b"])])
def test_stalled_client_awaits_its_reply_once_before_it_hedges(
    loop, transport, session, latency_ms, expected_names
):
    transport.latencies_ms["a"] = latency_ms
    process = loop.create_process("client")
    loop.call_later(0.05, process.pause)
    loop.call_later(0.3, process.resume)
    loop.run_until_complete(process.create_task(session.call_replica(GET_STATUS, Read())))
    assert transport.called_names == expected_names
    assert loop.time() <= 0.402


def test_hedging_stops_when_every_node_is_slow(loop, transport, session):
    transport.latencies_ms = dict.fromkeys(NAMES, 1_000)
    read_status(loop, session)
    transport.called_names.clear()
    for _ in range(10):
        read_status(loop, session)
    assert transport.called_names == ["a"] * 10


@pytest.mark.parametrize("latency_ms", [1, 200], ids=["reply first", "timer first"])
def test_pause_of_the_client_does_not_count_as_latency(loop, transport, session, latency_ms):
    transport.latencies_ms["a"] = latency_ms
    process = loop.create_process("client")
    call = process.start(session.call_replica(GET_STATUS, Read()))
    loop.call_later(0.0005, process.pause)
    loop.call_later(10, process.resume)
    loop.run_until_complete(call)
    assert session.estimate_slow_latency_ms(GET_STATUS.name) < 10


def test_slow_client_passes_a_silent_minority_before_its_deadline(loop, transport, session):
    transport.latencies_ms = dict.fromkeys(NAMES, 450)
    session.record_latency(GET_STATUS.name, 450)
    transport.latencies_ms |= {"a": SILENT_MS, "b": SILENT_MS}
    deadline_ms = 1000 * loop.time() + 2_500
    loop.run_until_complete(session.call(NAMES, GET_STATUS, Read(), deadline_ms=deadline_ms))
    assert 1000 * loop.time() < deadline_ms
    assert transport.called_names == ["a", "b", "c"]


def test_overdue_nodes_of_a_cancelled_call_are_avoided(loop, transport, session):
    transport.latencies_ms |= {"a": SILENT_MS, "b": SILENT_MS}
    with pytest.raises(TimeoutError):
        loop.run_until_complete(asyncio.wait_for(session.call_replica(GET_STATUS, Read()), 0.15))
    read_status(loop, session)
    assert transport.called_names == ["a", "b", "b", "c"]


@pytest.mark.parametrize(("moving_ms", "expected_names"), [(1_000, ["a"]), (500, ["a", "b"])])
def test_first_transfer_is_hedged_only_if_it_stops_moving(
    loop, transport, session, moving_ms, expected_names
):
    transport.latencies_ms["a"], call = 1_000, transport.call

    def call_with_progress(*arguments, **options):
        for time_ms in range(0, moving_ms, 50):
            loop.call_later(time_ms / 1000, progress_listener.get(), 0)
        return call(*arguments, **options)

    transport.call = call_with_progress
    read_status(loop, session)
    assert transport.called_names == expected_names


def test_retries_back_off_and_end_at_the_retry_timeout(loop, transport, session):
    transport.errors = dict.fromkeys(NAMES, UnavailableError("no quorum"))
    session.retry_timeout_ms = 30_000
    with pytest.raises(UnavailableError, match=r"get_status failed for 3\d\.\d s: no quorum"):
        read_status(loop, session)
    assert len(transport.called_names) < 45


def test_retry_after_delays_the_next_attempt_at_that_node(loop, transport, session):
    transport.errors["a"] = UnavailableError("busy", retry_after_ms=5_000)
    loop.call_later(1, transport.errors.clear)
    loop.run_until_complete(session.call(["a"], GET_STATUS, Read()))
    assert transport.called_names == ["a", "a"]
    assert loop.time() >= 5


def test_invalid_request_is_not_retried(loop, transport, session):
    transport.errors["a"] = InvalidRequestError("malformed")
    with pytest.raises(InvalidRequestError):
        read_status(loop, session)
    assert transport.called_names == ["a"]


def test_immutable_object_is_missing_only_after_every_node_was_asked(loop, transport, session):
    transport.errors = dict.fromkeys(NAMES, NotFoundError("missing")) | {"c": UnavailableError("")}
    with pytest.raises(NotFoundError):
        loop.run_until_complete(session.call(NAMES, GET_DELTA, ObjectRead(0, 1, bytes(32))))
    assert transport.called_names == NAMES


def test_silent_node_costs_one_stall_timeout_for_many_missing_objects(loop, transport, session):
    def read_object():
        return loop.run_until_complete(session.call(NAMES, GET_DELTA, ObjectRead(0, 1, bytes(32))))

    session.retry_timeout_ms, transport.latencies_ms["c"] = 15_000, SILENT_MS
    transport.errors = dict.fromkeys("abde", NotFoundError("missing"))
    for _ in range(5):
        with pytest.raises(NotFoundError):
            read_object()
    assert loop.time() < 20
    for latency_ms in (
        1,
        10_000,
    ):  # Once it has answered, it may be the slow holder of the only copy.
        transport.latencies_ms["c"] = latency_ms
        read_object()


@pytest.mark.parametrize("endpoint", [GET_SUM, GET_UPDATES])
@pytest.mark.parametrize(("names", "expected"), [("ab", UnavailableError), ("abc", NotFoundError)])
def test_minority_cannot_declare_a_round_pruned(
    loop, transport, session, endpoint, names, expected
):
    session.retry_timeout_ms = 15_000
    transport.errors = dict.fromkeys(NAMES, UnavailableError("the archive is down"))
    transport.errors |= dict.fromkeys(names, NotFoundError("missing"))
    with pytest.raises(expected):
        loop.run_until_complete(session.call(NAMES, endpoint, ObjectRead(0, 1, bytes(32))))


def test_requests_carry_the_highest_log_index_seen(loop, transport, session):
    for log_index in (7, 3, 9, 9):
        transport.log_index = log_index
        read_status(loop, session)
    assert [request.min_log_index for request in transport.requests] == [0, 7, 7, 9]


@pytest.mark.parametrize("node_count", [1, 3])
def test_silent_nodes_are_given_up_after_the_retry_timeout(loop, transport, node_count):
    transport.latencies_ms = dict.fromkeys(NAMES, SILENT_MS)
    session = Session(transport, NAMES[:node_count], Random(0), retry_timeout_ms=15_000)
    session.min_hedge_ms = 100
    with pytest.raises(UnavailableError, match="failed for 15"):
        read_status(loop, session)
    assert loop.time() < 16


@pytest.mark.parametrize(("refusing_names", "expected_name"), [("a", "b"), ("ab", None)])
def test_one_replica_s_refusal_is_not_final(
    loop, transport, session, refusing_names, expected_name
):
    transport.errors = dict.fromkeys(refusing_names, InvalidRequestError("refused"))
    call = session.select_replica(GET_STATUS, Read(), refusal_types=(InvalidRequestError,))
    if expected_name:
        assert loop.run_until_complete(call)[0] == expected_name
    else:
        with pytest.raises(InvalidRequestError):
            loop.run_until_complete(call)


def send_slowly(transport, durations_seconds):
    """Each listed attempt moves bytes for that long. One with a negative duration then fails."""

    async def call(node_name, *_, **options):
        duration_seconds = next(durations_seconds.get(node_name, iter(())), 0)
        for _ in range(abs(duration_seconds)):
            progress_listener.get()(0)
            await asyncio.sleep(1)
        if duration_seconds <= 0:
            raise UnavailableError("closed")
        return Reply(Position(0, 0))

    transport.call = call


@pytest.mark.parametrize("durations_seconds", [[60], [-40, 60]])
def test_transfer_that_moves_outlasts_the_retry_timeout(
    loop, transport, session, durations_seconds
):
    session.retry_timeout_ms = 15_000
    read_status(loop, session)  # With a latency sample, progress postpones no hedge.
    send_slowly(transport, {"b": iter(durations_seconds)})
    read_status(loop, session)


def test_transfers_that_always_break_end_the_call(loop, transport, session):
    session.retry_timeout_ms = 15_000
    send_slowly(transport, {name: iter([-10] * 100 + [1]) for name in NAMES})
    with pytest.raises(UnavailableError, match="closed"):
        read_status(loop, session)
    assert loop.time() < 60


def test_queued_download_returns_when_told_and_outlasts_the_retry_timeout(loop, transport, session):
    session.retry_timeout_ms = 15_000
    transport.errors = dict.fromkeys(NAMES, QueuedError("full", retry_after_ms=20_000))
    loop.call_later(70, transport.errors.clear)
    loop.run_until_complete(session.call(NAMES, GET_WEIGHTS, ObjectRead(0, 1, bytes(32))))
    assert 3 * len(NAMES) < len(transport.called_names) <= 4 * len(NAMES) + 1


@pytest.mark.parametrize(("endpoint", "is_hedged"), [(GET_DELTA, True), (GET_WEIGHTS, False)])
def test_slow_transfer_is_hedged_only_for_a_round(loop, transport, session, endpoint, is_hedged):
    session.record_latency(endpoint.name, 100)
    session.min_hedge_ms = 2_000
    send_slowly(transport, {"a": iter([10]), "b": iter([1])})
    loop.run_until_complete(session.call(NAMES, endpoint, ObjectRead(0, 1, bytes(32))))
    assert (loop.time() < 10) == is_hedged


@pytest.mark.parametrize(("deadline_ms", "is_hedged"), [(30_000, False), (12_000, True)])
def test_moving_upload_gets_half_of_the_time_to_its_deadline(
    loop, transport, session, deadline_ms, is_hedged
):
    session.record_latency(GET_STATUS.name, 100)
    session.min_hedge_ms = 1_500
    send_slowly(transport, {"a": iter([20 if is_hedged else 14]), "b": iter([1])})
    loop.run_until_complete(session.call(NAMES, GET_STATUS, Read(), deadline_ms=deadline_ms))
    assert (loop.time() < 14) == is_hedged


def test_node_that_only_lost_a_race_for_a_download_keeps_its_clients(loop, transport, session):
    session.record_latency(GET_DELTA.name, 100)
    call_node = transport.call
    send_slowly(transport, {"a": iter([10]), "b": iter([1])})
    loop.run_until_complete(session.call(NAMES, GET_DELTA, ObjectRead(0, 1, bytes(32))))
    transport.call = call_node
    read_status(loop, session)
    assert transport.called_names == ["a"]


def test_failing_node_does_not_end_a_call_that_is_queued_elsewhere(loop, transport, session):
    session.retry_timeout_ms = 15_000
    transport.errors = dict.fromkeys("bc", QueuedError("full", retry_after_ms=30_000))
    transport.errors["a"] = UnavailableError("awaits repair")
    loop.call_later(70, transport.errors.pop, "b")
    loop.run_until_complete(session.call(NAMES[:3], GET_WEIGHTS, ObjectRead(0, 1, bytes(32))))
