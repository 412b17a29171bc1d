"""A large fleet costs a replica no repeated work, and does not stop its event loop."""

import asyncio
from unittest.mock import patch

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol import entries
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.encoding import encode
from roundledger.server.replica import liveness
from roundledger.server.replica.api import status
from roundledger.server.replica.leader import entry_checks
from roundledger.server.replica.state import applier
from tests.replica.cluster import simulate
from tests.simulation.loop import wait_until


@simulate()
async def test_equal_enrollments_share_one_check(cluster):
    replica = cluster.nodes[cluster.list_follower_names()[0]]
    request = EnrollRequest(cluster.keyed_run.build_enrollment(9))
    verify = entry_checks.verify_command_signatures
    with patch.object(entry_checks, "verify_command_signatures", wraps=verify) as spy:
        calls = (replica.service.dispatch(ENROLL, request) for _ in range(20))
        assert {reply.participant_index for reply in await asyncio.gather(*calls)} == {9}
    assert sum(call.args[1] is replica.state for call in spy.call_args_list) == 1


@simulate()
async def test_enrollment_keeps_its_turn_and_delays_no_enrolled_key(cluster):
    replica = cluster.nodes[cluster.list_follower_names()[0]]
    old, new = (EnrollRequest(cluster.keyed_run.build_enrollment(index)) for index in (8, 9))
    await replica.service.dispatch(ENROLL, old)
    permits = replica._writes._enrollment_permits = asyncio.Semaphore(0)
    attempt = asyncio.create_task(replica.service.dispatch(ENROLL, new))

    async with asyncio.timeout(1):
        assert (await replica.service.dispatch(ENROLL, old)).participant_index == 8
    attempt.cancel()
    permits.release()

    await wait_until(lambda: 9 in replica.state.participants)


@simulate()
async def test_event_loop_runs_between_the_slow_entries_of_a_batch(cluster):
    leader = cluster.nodes[cluster.get_leader_name()]
    iteration_count, counts = 0, []

    async def count_iterations():
        nonlocal iteration_count
        while True:
            iteration_count += 1
            await asyncio.sleep(applier.PAUSE_MS / 2000)

    def get_busy_time_ms():
        return get_monotonic_ms() + applier.MAX_BUSY_MS * len(counts)

    def record_count(_):
        assert leader.log.applied_index == leader.state.log_index - 1
        counts.append(iteration_count)

    counter = asyncio.create_task(count_iterations())
    leader.applier.entry_listeners.append(record_count)
    with patch.object(applier, "get_monotonic_ms", get_busy_time_ms):
        tick = encode(entries.Entry(leader.state.time_ms, entries.Tick()))
        await leader.applier.wait_for_index(leader.log.propose([tick] * 5, leader.log.term))
    leader.applier.entry_listeners.remove(record_count)
    counter.cancel()
    assert len(set(counts)) == len(counts) >= 5


@simulate()
async def test_status_shares_a_scan_of_the_fleet_until_it_expires(cluster):
    name = cluster.get_leader_name()
    with (
        patch.object(status, "KEYS_PER_SCAN_LIFETIME_MS", len(cluster.state.participants) / 1000),
        patch.object(status, "estimate_useful_share", side_effect=[0.1, 0.2]),
    ):
        first = await cluster.fetch_status(name)
        await cluster.enroll_participant(9)
        second = await cluster.fetch_status(name)
        await asyncio.sleep(1)
        third = await cluster.fetch_status(name)
    assert second.host_count == first.host_count + 1
    assert [item.useful_share for item in (first, second, third)] == [0.1, 0.1, 0.2]


@simulate(round_ms=100_000)
async def test_long_round_spaces_state_checks_and_presence_reports(cluster):
    name = cluster.list_follower_names()[0]
    replica, report_times_ms = cluster.nodes[name], []
    replica._liveness.view_listeners.append(lambda: report_times_ms.append(get_monotonic_ms()))
    await asyncio.sleep(20)
    check_indexes, report_times_ms[:] = set(), []

    with patch.object(liveness, "compute_batching_ms", return_value=400):
        for index in range(1_000):
            replica._liveness.add_presences([index % 2])
            check_indexes.add(replica._checker.confirmed_index)
            await asyncio.sleep(0.02)

    assert 2 <= len(check_indexes) <= 3
    assert 150 < len(report_times_ms) <= 201
