"""A new member copies the state of a final round from file to file."""

import asyncio

from msgspec.structs import replace

from roundledger.server.aggregator import peers
from roundledger.server.aggregator.serve.group import GroupHandler
from roundledger.server.aggregator.store.states import StateStore
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_step_in_place import get_member, record_calls, run_derived_rounds
from tests.simulation.loop import wait_until


async def start_archived_run():
    cluster = await Cluster(12, archive=create_archive(), cache_bytes=1).start()
    await cluster.run_rounds(3)
    for _ in range(5):
        await cluster.run_rounds(1)
        await cluster.finalize_oldest_round()
        await asyncio.sleep(5)
    return cluster


async def replace_first_member(cluster):
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await cluster.wait_until_ready()
    states = cluster.nodes[0].members[0].states
    await wait_until(states.get_final_snapshot_round)
    assert await states.load_snapshot(states.list_snapshots()[0])
    assert not cluster.list_files(0, "incoming")


@run_simulated
async def test_neither_member_holds_the_final_state_in_memory(monkeypatch):
    cluster, loaded_rounds = await start_archived_run(), []
    load_nearest, store_snapshot = StateStore.load_nearest, StateStore.store_snapshot

    async def record_load(states, max_round):
        loaded_rounds.append((held := await load_nearest(states, max_round)).round_number)
        return held

    async def record_store(states, held):
        loaded_rounds.append(held.round_number)
        await store_snapshot(states, held)

    monkeypatch.setattr(StateStore, "load_nearest", record_load)
    monkeypatch.setattr(StateStore, "store_snapshot", record_store)
    monkeypatch.setattr(peers, "MAX_TRANSFER_BYTES", 1_000)
    await replace_first_member(cluster)
    assert set(loaded_rounds) <= {0, cluster.state.head_round}


@run_simulated
async def test_wrong_bytes_of_one_member_never_become_a_snapshot(monkeypatch):
    cluster, get_object, wrong_requests = await start_archived_run(), GroupHandler.get_object, []

    async def corrupt_first_object(handler, request):
        reply = await get_object(handler, request)
        if handler._snapshot_pins._pins and not wrong_requests:
            wrong_requests.append(request)
            return replace(reply, data=memoryview(b"\xff" * len(reply.data)))
        return reply

    monkeypatch.setattr(GroupHandler, "get_object", corrupt_first_object)
    await replace_first_member(cluster)
    assert wrong_requests and not cluster.get_metric(0, "damaged_files_total")


@run_simulated
async def test_a_new_member_sums_again_from_the_final_snapshot_of_its_peers(monkeypatch):
    """The rollback abandons the state that it has copied."""
    cluster = await Cluster(12, cache_bytes=1).start()
    await run_derived_rounds(cluster, 2, is_finalized=True)
    await run_derived_rounds(cluster, 4)
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await cluster.wait_until_ready()
    member, peer_states = get_member(cluster), get_member(cluster, 1).states
    await wait_until(member.states.list_snapshots)
    peer_round = peer_states.list_snapshots()[-1].round_number
    assert member.states.get_snapshot_round() == 6 > peer_round > cluster.state.final_round
    while cluster.state.final_round < peer_round:
        await cluster.finalize_oldest_round()
        await asyncio.sleep(2)
    assert member.states.get_final_snapshot_round() == peer_round

    steps = record_calls(monkeypatch, member.deriver.stepper, "take_step")
    cluster.replica.convict_participant(0)
    while cluster.state.head_round < 6:
        await cluster.fill_round()
        await cluster.close_round(vote_count=3)
    await asyncio.sleep(1)
    assert [arguments[0] for arguments in steps] == list(range(peer_round + 1, 7))
    assert member.states.can_rebuild(6) and member.store.catalog.last_gap_round == peer_round
