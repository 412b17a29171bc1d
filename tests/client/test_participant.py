"""Hosts, substitutes and dispute parties against real nodes in the simulator."""

import asyncio
from collections import Counter

import pytest

from roundledger.client.events import HeaderSigned, SlotEnded, SlotOutcome
from roundledger.client.participant import Departure
from roundledger.harness.behaviors import CorruptOperation, Equivocate, Leave, Straggle
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.scripted import ParticipantEnded
from roundledger.protocol.history import Offence
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.cluster import format_participant_name
from tests.simulation.loop import wait_until


def test_honest_hosts_finalize_every_round_with_few_requests():
    cluster = create_cluster(last_round=10, start_host_count=3)
    request_counts = Counter()

    def count_request(source, target, endpoint, request, reply):
        if source == format_participant_name(0):
            request_counts[endpoint.name] += 1

    async def run_scenario():
        cluster.network.observe_call = count_request
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        await wait_for_completion(cluster)
        await wait_until(lambda: len(cluster.list_events(ParticipantEnded)) == 5)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(3)] * 10)
    assert set(cluster.list_events(ParticipantEnded)) == {ParticipantEnded(Departure.RUN_COMPLETE)}
    assert request_counts["upload_stripe"] == 10
    assert request_counts["get_weights"] == 1
    assert request_counts["get_delta"] == 0
    assert request_counts["poll_duties"] < 30


@pytest.mark.parametrize("stripe_count", [1, 3])
def test_rollback_keeps_every_honest_slot_and_uses_substitutes(stripe_count):
    recipe = build_decoder_recipe(stripe_count)
    cluster = create_cluster(recipe=recipe, last_round=6, start_host_count=5)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        cluster.start_participant(3, behaviors=[Leave(round_number=4)])
        fault = CorruptOperation(step_index=1, operation_index=9, first_round=2)
        cluster.start_participant(4, behaviors=[fault])
        await cluster.wait_for_state(lambda state: len(state.active_auditors) == 2)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].pause()
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].resume()
        await wait_for_completion(cluster)
        fakes = [event.header for event in cluster.list_events(FakeCreated)]
        assert len(fakes) >= 3
        assert await cluster.observer.count_finalized(fakes) == 0

    cluster.loop.run(run_scenario())
    (conviction,) = cluster.observer.state.convictions.values()
    assert (conviction.participant_index, conviction.offence) == (4, Offence.FALSE_OPERATION)
    assert cluster.list_events(ParticipantEnded, 4) == [ParticipantEnded(Departure.CONVICTED)]
    assert_final_lineage(cluster, [range(4)] * 3 + [range(3)] * 3)


def test_equivocator_is_convicted():
    cluster = create_cluster(last_round=3, start_host_count=3, window_ms=4 * ROUND_MS)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1)
        cluster.start_participant(2, behaviors=[Equivocate(first_round=2)])
        return await wait_for_completion(cluster)

    (conviction,) = cluster.loop.run(run_scenario()).convictions.values()
    assert (conviction.participant_index, conviction.offence) == (2, Offence.EQUIVOCATION)
    assert_final_lineage(cluster, [range(2)] * 3)


def test_host_abandons_a_stale_base_at_once():
    cluster = create_cluster(last_round=2, start_host_count=2, window_ms=4 * ROUND_MS)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0, behaviors=[Straggle(duration_ms=2_500, first_round=2)])
        cluster.start_participant(1, behaviors=[Equivocate(first_round=2)])
        await cluster.wait_for_state(lambda state: state.epoch == 1)
        await asyncio.sleep(0.1)
        outcomes = [(e.slot.round_number, e.outcome) for e in cluster.list_events(SlotEnded, 0)]
        assert outcomes == [(1, SlotOutcome.ACCEPTED), (2, SlotOutcome.CANCELLED)]
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert len(cluster.list_events(HeaderSigned, 0)) == 2
    assert_final_lineage(cluster, [[0]] * 2)


def test_restarted_cloned_and_sleeping_hosts_are_not_convicted_on_a_lossy_network():
    cluster = create_cluster(last_round=8, start_host_count=3)

    async def run_scenario():
        cluster.network.loss_rate = cluster.network.duplication_rate = 0.02
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index)
        cluster.start_participant(1, name="clone")
        await wait_until(lambda: cluster.list_events(HeaderSigned, 0), interval_ms=1)
        cluster.kill_process(format_participant_name(0))
        cluster.start_participant(0)
        await wait_until(lambda: len(cluster.list_events(HeaderSigned, 2)) == 2, interval_ms=1)
        sleeper = cluster.processes[format_participant_name(2)]
        sleeper.pause()
        await cluster.wait_for_state(lambda state: state.head_round == 5)
        sleeper.resume()
        return await wait_for_completion(cluster)

    assert not cluster.loop.run(run_scenario()).convictions
    headers = {event.header for event in cluster.list_events(HeaderSigned)}
    assert len(headers) == len({header.slot for header in headers})
    assert_final_lineage(cluster, [range(3)] * 2 + [range(2)] * 3 + [range(3)] * 3)


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("round_fraction", [0.1, 0.84, 0.99])
@pytest.mark.parametrize("is_leader", [False, True])
def test_slow_hosts_lose_no_slot_when_a_machine_fails(is_silent, round_fraction, is_leader):
    cluster = create_cluster(last_round=4, start_host_count=6)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(6):
            cluster.start_participant(index, behaviors=[Straggle(int(0.85 * ROUND_MS))])
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        leader_index = int((await cluster.observer.reader.fetch_status()).leader_name[-1])
        machine_index = leader_index if is_leader else (leader_index + 1) % 3
        names = [f"replica-{machine_index}", f"aggregator-{machine_index}"]
        await asyncio.sleep(round_fraction * ROUND_MS / 1000)
        if is_silent:
            cluster.isolate_nodes(names)
        else:
            for name in names:
                cluster.kill_process(name)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [range(6)] * 4)
