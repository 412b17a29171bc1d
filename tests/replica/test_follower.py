"""A follower whose replies the test supplies."""

import asyncio
from itertools import pairwise

import pytest
from msgspec import structs

from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.replies import InvalidRequestError, Position, UnavailableError
from roundledger.server.follower import ENTRIES_PER_ITERATION
from tests.replica.cluster import ScriptedAggregator, simulate
from tests.replica.test_state_checks import build_check
from tests.replica.test_wrong_values import corrupt_lineage_count
from tests.simulation.loop import wait_until


def stop_follower(cluster):
    cluster.kill_process("aggregator-0")
    return cluster.aggregators[0].follower


@simulate()
async def test_partial_or_old_reply_neither_makes_it_current_nor_changes_its_leader(cluster):
    follower = stop_follower(cluster)
    follower._caught_up_ms, leader_name = None, follower.leader_name
    await follower._apply_reply(nodes.FollowReply(Position(0, 10**6), (), "replica-9", 0))
    assert not follower.is_current and follower.leader_name == leader_name


@simulate()
async def test_long_reply_is_applied_over_several_iterations(cluster):
    follower, entry_count = stop_follower(cluster), 3 * ENTRIES_PER_ITERATION
    first_index, payloads = follower.state.log_index, (b"",) * entry_count
    reply = nodes.FollowReply(Position(0, first_index + entry_count), payloads, "replica-0", 1)
    task, indexes = asyncio.create_task(follower._apply_reply(reply)), [first_index]
    while not task.done():
        await asyncio.sleep(0)
        indexes.append(follower.state.log_index)
    assert indexes[-1] == first_index + entry_count
    assert max(after - before for before, after in pairwise(indexes)) == ENTRIES_PER_ITERATION


@simulate()
async def test_digest_of_another_release_is_not_compared(cluster):
    follower = stop_follower(cluster)
    position = Position(0, follower.state.log_index + 1)
    check = build_check(position.log_index)
    await follower._apply_reply(nodes.FollowReply(position, (b"",), "replica-0", 1, check))
    assert follower.is_current


@simulate()
async def test_wrong_state_is_found_while_entries_keep_arriving(cluster):
    follower, resets = cluster.aggregators[0].follower, []
    follower.reset_listeners.append(lambda: resets.append(follower.state.log_index))
    corrupt_lineage_count(follower.state)
    log = cluster.nodes[name := cluster.get_leader_name()].log
    cluster.processes[name].call(log.propose, [b""], log.term)
    await cluster.enroll_participant(9)
    await wait_until(lambda: resets, timeout_ms=500)


@simulate()
async def test_loaded_state_reaches_both_the_replica_and_the_earlier_state(cluster):
    follower, name = stop_follower(cluster), cluster.get_leader_name()
    await cluster.enroll_participant(9)
    await follower._load_snapshot(name)
    assert 9 in follower.state.participants
    follower._applied_index = 10**6
    with pytest.raises(UnavailableError, match="is behind"):
        await follower._load_snapshot(name)


@simulate()
async def test_restarted_follower_calls_no_replica_before_one_shows_its_anchor(cluster):
    async def refuse_poll(_):
        raise UnavailableError("no entries")

    await wait_until(lambda: "ledger.anchor" in cluster.disks["aggregator-0"].list_files())
    stop_follower(cluster)
    for node in cluster.nodes.values():
        node.service.bind(nodes.FOLLOW_LEDGER, refuse_poll)
    follower = ScriptedAggregator(cluster, 0).follower
    for _ in range(2):  # Before and after it has read the anchor.
        with pytest.raises(UnavailableError, match="followed before"):
            await follower.call_replica(nodes.GET_COMMIT_POSITION, Empty())
        await asyncio.sleep(0.1)


@simulate()
async def test_one_replica_that_rejects_a_provisional_anchor_causes_no_restart(cluster):
    async def reject_poll(_):
        raise InvalidRequestError("the ledger lacks the committed entry")

    follower = cluster.aggregators[0].follower
    follower.defer_first_anchor()
    cluster.nodes[cluster.get_leader_name()].service.bind(nodes.FOLLOW_LEDGER, reject_poll)
    await asyncio.sleep(1)
    await cluster.enroll_participant(9)
    await wait_until(lambda: 9 in follower.state.participants)


@simulate()
async def test_state_that_reloads_do_not_repair_ends_the_process(cluster):
    follower, name = stop_follower(cluster), cluster.get_leader_name()
    follower._anchor.advance = lambda check: None

    async def load_state_and_contradict():
        await follower._load_snapshot(name)
        position = Position(0, follower.state.log_index + 1)
        check = nodes.StateCheck(**structs.asdict(build_check(position.log_index)) | fields)
        await follower._apply_reply(nodes.FollowReply(position, (b"",), name, 1, check))
        follower._applied_index = 0

    fields = {"layout_digest": compute_layout_digest(), "checksum": 0}
    for _ in range(2):
        await load_state_and_contradict()
        assert not follower.is_current
    with pytest.raises(CorruptMemoryError, match="after 2 reloads"):
        await load_state_and_contradict()
