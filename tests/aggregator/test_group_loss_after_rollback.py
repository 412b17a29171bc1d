"""A group loses every disk in a run whose rounds rest on abandoned commits."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import Equivocate, FalsifyCommitment, RandomizeUpdate
from roundledger.protocol.api.browsing import RoundSlotsReply
from roundledger.protocol.api.stripes import GET_STRUCK_UPDATE, GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import Cluster, run_simulated
from tests.client.scenarios import (
    ROUND_MS,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.test_group_loss import check_every_copy, wipe_aggregators

HOST_COUNT = 2


def omit_slots_at_one_replica(cluster):
    """The faulty replica is the first that lists a round's slots."""
    source_names = []

    def edit_message(source, target, endpoint, message_type, data):
        if message_type is not RoundSlotsReply:
            return data
        source_names.append(source)
        reply = decode(data, message_type)
        return encode(replace(reply, slots=reply.slots[1:])) if source == source_names[0] else data

    cluster.network.message_editors.append(edit_message)


@pytest.mark.parametrize(
    ("stripe_count", "is_final", "has_faulty_replica"),
    [(1, False, False), (1, True, False), (2, False, False), (2, True, False), (1, True, True)],
)
def test_abandoned_commits_are_derived_again(stripe_count, is_final, has_faulty_replica):
    cluster = create_cluster(
        recipe=build_decoder_recipe(stripe_count),
        policy_type=PolicyV2,
        rederivation=Rederivation.SELECTIVE,
        start_host_count=HOST_COUNT + 1,
        last_round=12,
        window_ms=5 * ROUND_MS,
    )

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        fault = Equivocate(first_round=4, last_round=4, phase="committed")
        cluster.start_participant(HOST_COUNT, behaviors=[fault])
        state = await cluster.wait_for_state(lambda state: state.rollbacks)
        abandoned = state.rollbacks[0].abandoned
        await cluster.wait_for_state(
            lambda state: (state.final_round if is_final else state.head_round) > 4
        )
        if has_faulty_replica:
            omit_slots_at_one_replica(cluster)
        await wipe_aggregators(cluster, HOST_COUNT)
        async with asyncio.timeout(120):
            await wait_for_completion(cluster)
        await check_every_copy(cluster)
        assert any(item.base_commit for item in cluster.observer.final_rounds)
        session = cluster.create_session("reader")
        session.retry_timeout_ms = 10_000
        for commit in abandoned:
            request = ObjectRead(0, commit.round_number, commit.results[0].weights)
            reply = await session.call(["aggregator-0"], GET_WEIGHTS, request)
            assert hash_object(reply.data) == request.digest
        for final_round in cluster.observer.final_rounds:
            for item in final_round.struck:
                header = item.header.body
                request = ObjectRead(0, header.slot.round_number, header.update_digest)
                await session.call(["aggregator-0"], GET_STRUCK_UPDATE, request)

    cluster.loop.run(run_scenario())


@run_simulated
async def test_failing_rounds_do_not_starve_the_repair_of_another():
    cluster = await Cluster(1, stripe_groups=((0,),)).start()
    await cluster.run_rounds(40, is_finalized=True)
    await cluster.wait_for_history()
    member, attempted_rounds = cluster.nodes[0].members[0], set()

    async def fail_repair(round_number, _):
        attempted_rounds.add(round_number)
        raise UnavailableError("no copy is reachable")

    member.maintenance.final_rounds._complete_round = fail_repair
    for round_number in range(1, 41):
        member.store.record_damage(round_number)
    await asyncio.sleep(60)
    attempted_rounds.clear()
    await asyncio.sleep(60)
    assert len(attempted_rounds) == 40


def test_no_window_closes_while_a_group_rebuilds():
    window_ms = 20 * ROUND_MS
    cluster = create_cluster(start_host_count=HOST_COUNT, last_round=3, window_ms=window_ms)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round == 3)
        cluster.kill_process("referee-0")
        for name in cluster.run.manifest.list_group_names(0):
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        await asyncio.sleep(3 * window_ms / 1000)
        cluster.start_node("referee-0")
        state = await cluster.wait_for_state(lambda state: state.final_round)
        assert state.time_ms < 2 * window_ms

    cluster.loop.run(run_scenario())


def test_a_struck_update_on_an_irreproducible_base_does_not_stop_finality():
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        rederivation=Rederivation.FULL,
        start_host_count=HOST_COUNT + 1,
        last_round=4,
        window_ms=10 * ROUND_MS,
    )

    def has_checked_last_strike(state):
        struck = state.rounds[3].struck.values() if state.epoch and state.head_round == 4 else ()
        return struck and all(item.finding for item in struck)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        fault = Equivocate(first_round=3, last_round=3, phase="committed")
        cluster.start_participant(HOST_COUNT, behaviors=[fault])
        await cluster.wait_for_state(has_checked_last_strike)
        for name in (*cluster.run.manifest.list_group_names(0), "referee-0"):
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        async with asyncio.timeout(90):
            await wait_for_completion(cluster)
        assert cluster.nodes["aggregator-0"].members[0].store.catalog.irreproducible_digests

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize("forgery_type", [FalsifyCommitment, RandomizeUpdate])
def test_a_false_struck_header_is_irreproducible_only_if_its_update_is(forgery_type, is_final):
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        start_host_count=HOST_COUNT + 1,
        last_round=2,
        window_ms=10 * ROUND_MS,
    )

    def has_checked_strike(state):
        return state.epoch and any(item.finding for item in state.rounds[2].struck.values())

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        cluster.start_participant(HOST_COUNT, behaviors=[forgery_type(first_round=2)])
        state = await cluster.wait_for_state(has_checked_strike)
        [header] = (item.header for item in state.rounds[2].struck.values())
        if is_final:
            await wait_for_completion(cluster)
        for name in (*cluster.run.manifest.list_group_names(0), "referee-0"):
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        async with asyncio.timeout(90):
            await wait_for_completion(cluster)
        await asyncio.sleep(10)
        member = cluster.nodes["aggregator-0"].members[0]
        assert not member.count_incomplete_rounds()
        if forgery_type is RandomizeUpdate:
            assert header.update_digest in member.store.catalog.irreproducible_digests
        else:
            await member.store.read_struck(2, header.update_digest)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("returns_before_finality", [False, True])
def test_a_struck_fake_is_copied_once_its_only_holder_returns(returns_before_finality):
    cluster = create_cluster(
        policy_type=PolicyV2, start_host_count=HOST_COUNT + 1, last_round=1, window_ms=60_000
    )
    holder_name, *other_names = cluster.run.manifest.list_group_names(0)

    def has_checked_strike(state):
        struck = state.rounds[1].struck.values() if state.head_round else ()
        return any(item.finding for item in struck)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        cluster.start_participant(HOST_COUNT, behaviors=[RandomizeUpdate()])
        [struck] = (await cluster.wait_for_state(has_checked_strike)).rounds[1].struck.values()
        await asyncio.sleep(1)
        cluster.kill_process(holder_name)
        for name in other_names:
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        await asyncio.sleep(20)
        members = [cluster.nodes[name].members[0] for name in other_names]
        assert all(member.is_ready() and member.count_incomplete_rounds() for member in members)
        if not returns_before_finality:
            async with asyncio.timeout(90):
                await wait_for_completion(cluster)
        cluster.start_node(holder_name)
        await asyncio.sleep(10)
        for member in members:
            assert member.store.ledger.state.final_round == int(not returns_before_finality)
            assert not member.count_incomplete_rounds()
            await member.store.read_struck(1, struck.header.update_digest)

    cluster.loop.run(run_scenario())
