"""Lean clients beside real ones."""

import asyncio
from random import Random

import pytest

from roundledger.client.duties.context import RunResources
from roundledger.client.duties.participant import Departure
from roundledger.harness.behaviors import CorruptOperation, Equivocate
from roundledger.harness.lean.device import Device, Job
from roundledger.harness.lean.participant import InstantPace, LeanParticipant, check_program
from roundledger.harness.loadtest.history import iterate_calls
from roundledger.harness.scripted import ParticipantSpec
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import GroupPlan, PlaceStripes
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2, Rederivation
from roundledger.server.node_table import write_node_set
from roundledger.training.registry import build_recipe, load_program
from tests.client.scenarios import (
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.replica.test_due_rechecks import submit_order
from tests.simulation.loop import SimulatedLoop
from tests.support.commands import run_json
from tests.support.nodes import build_addition
from tests.support.runs import TEST_TEXT

HOST_COUNT, ROUND_COUNT = 4, 4
SCENARIO = """
participants = [
    { name = "hosts", role = "both", count = 8, compute_seconds = 0 },
    { name = "cheater", compute_seconds = 0, behaviors = [{ kind = "corrupt_operation" }] },
]
run.training = { program = "synthetic", program_settings = { parameter_count = 140_000 } }
run.cluster = { replica_count = 1, beacon_length = 4096, tls_on_loopback = true }

[run.rounds]
round_seconds = 120
seal_when_complete = true
window_seconds = 0.1
last_round = 3
"""


def create_audited_cluster(last_round=ROUND_COUNT, **policy_fields):
    return create_cluster(
        recipe=build_recipe("synthetic", {"parameter_count": 8200}, TEST_TEXT, stripe_count=2),
        policy_type=PolicyV2,
        start_host_count=HOST_COUNT + 1,
        last_round=last_round,
        audit=AuditPolicy(sample_ppm=MILLION),
        **policy_fields,
    )


def start_lean_participants(cluster):
    resources, tasks = RunResources(cluster.run, ()), []
    for index in range(HOST_COUNT):
        transport = cluster.network.create_transport(f"lean-{index}")
        spec = ParticipantSpec(cluster.build_invitation(index, is_host=True, is_auditor=True))
        participant = LeanParticipant(
            spec, resources, transport, Random(index), lambda _: None, InstantPace()
        )
        tasks.append(asyncio.create_task(participant.run()))
    return tasks


# With the longer window, no round can become final during the failover.
@pytest.mark.parametrize("window_ms", [ROUND_MS, 4 * ROUND_MS])
def test_lean_clients_lose_no_round_to_a_failed_machine_or_a_rollback(window_ms):
    cluster = create_audited_cluster(rederivation=Rederivation.FULL, window_ms=window_ms)

    async def run_scenario():
        cluster.start_nodes()
        tasks = start_lean_participants(cluster)
        fault = Equivocate(phase="committed")
        cluster.start_participant(HOST_COUNT, behaviors=[fault])
        await cluster.wait_for_state(lambda state: state.head_round)
        for name in "replica-0", "aggregator-0":
            cluster.kill_process(name)
        state = await wait_for_completion(cluster)
        assert state.rollbacks and state.lineage_reexecuted_count == HOST_COUNT * ROUND_COUNT
        assert await asyncio.gather(*tasks) == [Departure.RUN_COMPLETE] * HOST_COUNT

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(HOST_COUNT)] * ROUND_COUNT)


def test_lean_clients_follow_stripes_whose_groups_are_replaced():
    cluster, names = create_audited_cluster(last_round=12), [f"aggregator-{i}" for i in (3, 4, 5)]

    async def run_scenario():
        cluster.start_nodes()
        start_lean_participants(cluster)
        cluster.start_participant(HOST_COUNT)
        await cluster.wait_for_state(lambda state: state.head_round)
        for number, name in enumerate(names, 1):
            cluster.add_machine(name)
            await submit_order(cluster, number, build_addition(name))
            state = await cluster.wait_for_state(lambda state, n=number: len(state.orders) == n)
            write_node_set(cluster.node_disks[name], cluster.run, state.nodes)
            cluster.start_node(name)
        await submit_order(cluster, 4, PlaceStripes(GroupPlan(stripe_groups=((3, 4, 5),) * 2)))
        await cluster.wait_for_state(lambda state: any(group.move for group in state.groups))
        state = await cluster.wait_for_state(lambda state: not any(i.move for i in state.groups))
        assert state.head_round < 10
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(HOST_COUNT + 1)] * 12)


def test_a_lean_auditor_leaves_a_fake_to_a_real_client():
    cluster = create_audited_cluster()

    async def run_scenario():
        cluster.start_nodes()
        tasks = start_lean_participants(cluster)
        cluster.start_participant(HOST_COUNT, behaviors=[CorruptOperation()])
        assert await next(asyncio.as_completed(tasks)) is None
        assert cluster.observer.state.head_round <= 1

    cluster.loop.run(run_scenario())


def test_a_slot_suspends_an_audit_which_keeps_its_progress():
    audit, slot = (Job(Slot(1, bytes(32), index), None, 3) for index in range(2))

    async def run_jobs():
        loop, end_seconds = asyncio.get_running_loop(), {}
        start_seconds = loop.time()
        device = Device(lambda jobs: end_seconds.update({jobs[0]: loop.time() - start_seconds}))
        device.replace_jobs([audit])
        await asyncio.sleep(1)
        device.replace_jobs([slot, audit])
        await asyncio.sleep(10)
        return end_seconds

    assert SimulatedLoop().run(run_jobs()) == pytest.approx({slot: 4, audit: 6}, abs=0.05)


def test_a_program_that_reads_weights_is_refused():
    with pytest.raises(ConfigurationError, match="lean clients need"):
        check_program(load_program(build_decoder_recipe()))


def test_history_of_lean_clients_over_tls_has_no_violation(tmp_path):
    (path := tmp_path / "scenario.toml").write_text(SCENARIO)
    report = run_json("loadtest", path, "--lean-rate", "1", "--directory", tmp_path / "run")
    assert (report["goodput"], report["due_slots"], report["violations"]) == (1, 24, 0)
    assert (report["convicted_participants"], report["fakes_finalized"]) == ([8], 0)
    calls = list(iterate_calls(tmp_path / "run/history"))
    downloaders = {call.participant_index for call in calls if call.endpoint_name == "get_delta"}
    challengers = {call.participant_index for call in calls if call.endpoint_name == "submit_move"}
    assert downloaders >= set(range(8)) and len(challengers) < 8
