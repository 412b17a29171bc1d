"""Replicas activate the revised rules of a version 2 ledger, and serve their effects."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol import entries, orders
from roundledger.protocol.api import participation
from roundledger.protocol.manifest import Policy, PolicyV2
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.schedule import Schedule
from roundledger.server.replica.leader.rechecks import RecheckRequester
from tests.audits.test_revision import REVISION, reexecute_final_header
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.replica.services import ScriptedReplica, run_simulated
from tests.simulation.loop import wait_until


@pytest.mark.parametrize(("policy_type", "expected_count"), [(Policy, 0), (PolicyV2, 1)])
def test_leader_logs_the_revision_once_and_only_in_version_2(policy_type, expected_count):
    cluster, commands = create_cluster(policy_type=policy_type), []
    cluster.observer.listeners.append(lambda outcome: commands.append(outcome.command))

    async def run_scenario():
        cluster.start_nodes()
        await asyncio.sleep(10)
        for name in cluster.run.manifest.list_replica_names():
            cluster.kill_process(name)
            cluster.start_node(name)
            await asyncio.sleep(10)

    cluster.loop.run(run_scenario())
    first_command = next(filter(None, commands), None)
    assert commands.count(entries.ActivateRevision(3)) == expected_count
    assert isinstance(first_command, entries.ActivateRevision) == bool(expected_count)


def test_aggregators_apply_an_amended_schedule_from_the_next_round():
    cluster = create_cluster(policy_type=PolicyV2, last_round=4)
    action = orders.AmendSchedule(Schedule(peak_ppm=0))
    order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, orders.Order(1, action))
    session = cluster.create_session("owner")

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(9, behaviors=[CorruptOperation()])
        cluster.processes["referee-0"].pause()
        await cluster.wait_for_state(lambda state: state.last_opened_round == 2)
        cluster.processes["referee-0"].resume()
        await cluster.wait_for_state(lambda state: state.convictions and state.open_round)
        await asyncio.sleep(1)
        cluster.start_participant(0)
        await session.call_replica(participation.SUBMIT_ORDER, participation.OrderRequest(order))
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    commits = [item.commit for item in cluster.observer.final_rounds]
    assert [item.contribution_count for item in commits] == [0, 1, 1, 1]
    weights = [item.results[0].weights for item in commits]
    assert weights[0] != weights[1] == weights[2] == weights[3]


@run_simulated
async def test_disproved_pass_of_a_convicted_key_causes_a_recount():
    replica = ScriptedReplica(host_count=2, auditor_count=1)
    replica.apply(REVISION)
    replica.finalize_rounds(1, hosts=[0])
    replica.run_rounds(hosts=[1], fakes=[1])
    fake = replica.get_header(2, 1)
    replica.settle_rounds()
    for index in (1, 1000):
        replica.convict_participant(index)
    task = asyncio.create_task(replica.voided_passes.run())
    await replica.voided_passes.wait_until_current()
    assert replica.voided_passes.find_round_count(1) == 0
    reexecute_final_header(replica, fake)
    await replica.voided_passes.wait_until_current()
    assert replica.voided_passes.find_round_count(1)
    task.cancel()


@run_simulated
async def test_unreadable_round_does_not_block_the_rechecks_of_others():
    replica, headers = ScriptedReplica(host_count=1, auditor_count=1), {}
    for number in (1, 2, 3):
        replica.run_rounds()
        headers[number] = replica.get_header(number, 0)
        replica.settle_rounds()
    for index in (0, 1000):
        replica.convict_participant(index)

    async def get_round(number):
        if number == 1:
            raise UnavailableError("the record is being rebuilt")
        return SimpleNamespace(headers=() if number == 2 else (headers[number],))

    cluster = Mock(call_leader=AsyncMock())
    load_final_slot = AsyncMock(return_value=entries.FinalSlot((), ()))
    requester = RecheckRequester(
        cluster,
        replica.state,
        Mock(get_round=get_round),
        replica.index,
        replica.voided_passes,
        load_final_slot,
    )
    tasks = [asyncio.create_task(part.run()) for part in (replica.voided_passes, requester)]
    await wait_until(lambda: cluster.call_leader.called or tasks[1].done(), interval_ms=100)
    _, request = cluster.call_leader.call_args.args
    assert [item.header for item in request.command.rechecks] == [headers[3]]
    for task in tasks:
        task.cancel()


@run_simulated
async def test_conviction_rescans_only_the_rounds_since_its_key_enrolled():
    replica = ScriptedReplica(host_count=1, auditor_count=1)
    replica.finalize_rounds(3)
    for index in (0, 1000):
        replica.convict_participant(index)
    task = asyncio.create_task(replica.voided_passes.run())
    await replica.voided_passes.wait_until_current()
    replica.enroll(1)
    replica.loaded_rounds.clear()

    replica.convict_participant(1)
    await replica.voided_passes.wait_until_current()

    assert replica.loaded_rounds == []
    assert all(map(replica.voided_passes.find_round_count, (1, 2, 3)))
    task.cancel()
