"""Who gets how much of a link with a configured rate, in simulated time."""

import asyncio
import socket
import sys
from collections import Counter

import pytest

from roundledger.network.address_history import MEMORY_INTERVAL_COUNT, AddressHistory, PathSample
from roundledger.network.congestion import FlowSample, reduce_samples
from roundledger.network.link_scheduler import CONFIGURED_RATE_FRACTION, Flow, LinkScheduler
from roundledger.protocol.replies import QueuedError
from roundledger.protocol.rpc import Priority
from roundledger.server.health.link import report_full_link
from roundledger.server.problems import ProblemRegistry
from tests.simulation.loop import SimulatedLoop
from tests.support.known_issues import expect_failure

RATE = 2_000_000


class Link:
    def __init__(self, loop):
        self.loop, self.scheduler = loop, LinkScheduler(RATE / CONFIGURED_RATE_FRACTION)
        self.sent_bytes, self.refusals = Counter(), []
        self.tasks = [loop.create_task(self.scheduler.run())]
        with socket.socket() as self._closed_socket:
            pass

    def start_transfer(self, name, priority=Priority.BULK, address=None, *, is_stalled=False):
        async def send_bytes():
            flow = Flow(address or name, self._closed_socket)
            try:
                await self.scheduler.wait_for_admission(flow, priority)
            except QueuedError as error:
                self.refusals.append(error)
                return
            while not (is_stalled and self.sent_bytes[name]):
                byte_count = await self.scheduler.acquire_bytes(flow, priority, 2**20)
                self.sent_bytes[name] += byte_count

        self.tasks.append(self.loop.create_task(send_bytes()))

    def measure_shares(self, seconds):
        before = self.sent_bytes.copy()
        self.loop.run_until_complete(asyncio.sleep(seconds))
        return {name: count / RATE / seconds for name, count in (self.sent_bytes - before).items()}


@pytest.fixture
def link():
    loop = SimulatedLoop()
    yield Link(loop)
    loop.close()


def test_each_priority_leaves_an_eighth_to_those_below(link):
    for priority in Priority:
        link.start_transfer(priority.name, priority)
    expected = {"ROUND": 7 / 8, "STATUS": 7 / 64, "JOINING": 7 / 512, "BULK": 1 / 512}
    assert link.measure_shares(20) == pytest.approx(expected, rel=0.15)


def test_downloads_pause_for_bytes_that_take_no_turns_and_then_resume(link):
    link.start_transfer("reader")
    link.measure_shares(1)
    link.scheduler.charge_bytes(RATE * 7 // 8)
    assert link.measure_shares(1)["reader"] == pytest.approx(1 / 8, abs=0.02)
    assert link.measure_shares(1)["reader"] == pytest.approx(1, abs=0.03)


def test_many_connections_gain_an_address_nothing(link):
    for _ in range(5):
        link.start_transfer("many", address="a")
    link.start_transfer("one", address="b")
    assert link.measure_shares(5) == pytest.approx({"many": 1 / 2, "one": 1 / 2}, abs=0.03)


def test_excess_downloads_are_told_when_to_return_and_status_names_the_link(link):
    problems = ProblemRegistry()
    link.loop.create_task(report_full_link(link.scheduler.describe_overload, problems))

    async def list_codes():
        return [problem.code for problem in problems.list_problems()]

    for index in range(100):
        link.start_transfer(f"reader-{index}")
    link.start_transfer("host", Priority.JOINING)
    shares = link.measure_shares(6)
    assert shares.pop("host") > 0.8
    assert 4 <= len(shares) <= 12 and len(link.refusals) == 100 - len(shares)
    assert link.refusals[0].retry_after_ms == 30_000
    assert link.loop.run_until_complete(list_codes()) == ["link_full"]
    for task in link.tasks[1:]:
        task.cancel()
    link.measure_shares(4)
    assert link.scheduler.count_waiting_transfers() == 0
    assert link.loop.run_until_complete(list_codes()) == []


def test_nobody_is_refused_before_the_link_has_been_full(link, monkeypatch):
    monkeypatch.setattr("roundledger.network.link_scheduler.MAX_QUEUE_WAIT_MS", 100)
    link.scheduler = LinkScheduler()
    link.loop.create_task(link.scheduler.run())
    for index in range(300):
        link.start_transfer(f"stalled-{index}", is_stalled=True)
    link.measure_shares(6)
    assert not link.refusals and len(link.sent_bytes) == 300


def test_clients_that_stop_reading_exclude_nobody(link):
    for index in range(100):
        link.start_transfer(f"stalled-{index}", is_stalled=True)
    link.start_transfer("reader")
    assert link.measure_shares(5)["reader"] > 0.9


def test_queued_download_is_answered_before_its_timeout_even_if_the_rate_is_unknown(link):
    """Relays or repair can disturb every sample, so that the estimate neither grows nor falls."""
    link.scheduler = LinkScheduler()
    for index in range(100):
        link.start_transfer(f"reader-{index}")
    shares = link.measure_shares(10)
    assert len(link.refusals) == 100 - len(shares) > 80


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
def test_turn_is_large_enough_for_an_immediate_acknowledgement(link):
    """Loopback and jumbo frames have segments of more than `MIN_TURN_BYTES`."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
    ):
        turn = link.scheduler.acquire_bytes(Flow("client", connection), Priority.BULK, 2**20)
        segment_bytes = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        assert link.loop.run_until_complete(turn) >= 2 * segment_bytes > 8192


def test_slow_connections_of_one_address_do_not_lower_the_rate_of_another(link, monkeypatch):
    monkeypatch.setattr(Flow, "detect_congestion", lambda flow, *_: flow.address == "slow")
    link.scheduler = LinkScheduler()
    link.tasks.append(link.loop.create_task(link.scheduler.run()))
    for index in range(8):
        link.start_transfer(f"slow {index}", address="slow")
    link.measure_shares(5)
    assert link.loop.run_until_complete(describe_overload(link)) is None
    link.start_transfer("fast")
    link.measure_shares(9)
    assert link.measure_shares(0.5)["fast"] > 2


async def describe_overload(link):
    return link.scheduler.describe_overload()


def test_address_with_a_small_part_of_the_bytes_has_no_vote():
    slow = [FlowSample(f"slow {index}", 10_000, True) for index in range(8)]
    assert reduce_samples([*slow, FlowSample("other", 20_000, False)]) == [True] * 8 + [False]
    assert reduce_samples([*slow, FlowSample("fast", 10**6, None)]) == [None]


@pytest.mark.parametrize(("slow_count", "recovery_seconds"), [(3, 9), (8, 12)])
def test_slow_readers_at_many_addresses_do_not_lower_the_rate_of_another(
    link, monkeypatch, slow_count, recovery_seconds
):
    monkeypatch.setattr(Flow, "detect_congestion", lambda flow, *_: flow.address != "fast")
    link.scheduler = LinkScheduler()
    link.tasks.append(link.loop.create_task(link.scheduler.run()))
    for index in range(slow_count):
        link.start_transfer(f"slow {index}")
    link.measure_shares(5)
    link.start_transfer("fast")
    link.measure_shares(recovery_seconds)
    assert link.measure_shares(0.5).get("fast", 0) > 2


@pytest.mark.parametrize(
    ("rtt_us", "congested_count", "period", "is_clear"),
    [(20_000, 3, 100, True), (200, 3, 100, False), (20_000, 1, 100, False), (20_000, 3, 5, False)],
)
def test_only_a_distant_address_that_stays_uncongested_clears_the_link(
    rtt_us, congested_count, period, is_clear
):
    history, results = AddressHistory(), []
    others = [PathSample(True, str(index), 50_000) for index in range(congested_count)]
    for index in range(1, 30):
        history.add_samples([*others, PathSample(index % period == 0, "other", rtt_us)])
        results.append(history.is_link_clear())
    assert any(results) == is_clear
    for _ in range(MEMORY_INTERVAL_COUNT):
        history.add_samples(others)
    assert not history.is_link_clear()


@expect_failure("at the lowest estimate, no further address is admitted to show a clear link")
def test_twenty_slow_addresses_leave_room_for_a_fast_one(link, monkeypatch):
    test_slow_readers_at_many_addresses_do_not_lower_the_rate_of_another(link, monkeypatch, 20, 30)
