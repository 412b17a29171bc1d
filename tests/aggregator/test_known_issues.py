"""Open bugs and limits of the storage. Each test asserts what the product lacks."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import ExcludeData, Order, RemoveData
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
)
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, RoundReaders
from roundledger.server.aggregator.ingest.equivocation import MAX_HEADERS_PER_EXECUTOR
from roundledger.server.aggregator.serve import unordered_datasets
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.training.dataset import count_chunks, hash_chunk
from tests.aggregator import test_memory_budget
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.aggregator.test_equivocation import CHEATER, send_future_headers
from tests.aggregator.test_memory_budget import MAX_ARRAY_COUNT, STRIPE_PARAMETERS
from tests.aggregator.test_step_in_place import get_member, run_derived_rounds
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.referee.test_added_data import (
    ADDITION,
    create_decoder_cluster,
    read_shard_files,
    submit_order,
)
from tests.simulation.added_data import store_dataset
from tests.support.known_issues import check_precondition, expect_failure

peak_counts = test_memory_budget.peak_counts


async def check_replay_inputs(cluster):
    """Require round 1's sum, or else its updates."""
    with suppress(RequestError):
        digest = cluster.replica.round_replies[1][0].commit.results[0].aggregate
        await cluster.call(0, GET_SUM, ObjectRead(0, 1, digest))
        return
    await cluster.check_updates(0, 1)


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="release 0.2.0 kept no sum")
@run_simulated
async def test_a_fake_that_an_earlier_release_pruned_stays_replayable():
    cluster = await Cluster(retention_rounds=1).start()
    refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.wait_for_history()
    for node in cluster.nodes.values():
        history = node.members[0].store.history
        index = FinalIndex((await history.read_index(1)).commit, Location.PRUNED)
        await history.write_result(index, await history.read_result(1))
        await history.delete_other_copies(index)
    await asyncio.sleep(60)
    with suppress(NotFoundError):
        await check_replay_inputs(cluster)
        return
    # Replay re-executes a round of which nothing is left.
    transport = cluster.network.create_transport("aggregator-0")
    for header in cluster.replica.round_replies[1][1]:
        request = ReexecuteRequest(header, (bytes(32),), 0)
        await transport.call("referee-0", REEXECUTE_STRIPE, request, timeout_ms=1_000)


async def lose_isolated_member(cluster, upload):
    cluster.isolate_node(0)
    with suppress(RequestError):
        await cluster.send_upload(0, upload)
    cluster.crash_node(0)
    cluster.disks[0].wipe()


async def displace_header(cluster, upload):
    with suppress(RequestError):
        await cluster.send_upload(0, upload)
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first header is forgotten")
@pytest.mark.parametrize("send_and_forget", [lose_isolated_member, displace_header])
@run_simulated
async def test_every_equivocation_that_the_group_has_seen_convicts(send_and_forget):
    cluster, slot = await Cluster().start(), Slot(50, bytes(32), CHEATER)
    [first], [second] = (cluster.build_uploads(CHEATER, variant, slot) for variant in "ab")
    await send_and_forget(cluster, first)
    await asyncio.sleep(5)
    with suppress(RequestError):
        await cluster.send_upload(1, second)
    await asyncio.sleep(5)
    assert CHEATER in cluster.state.convictions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="re-execution needs the removed data")
def test_a_lost_group_rebuilds_a_round_that_read_removed_data():
    cluster = create_cluster(
        recipe=build_decoder_recipe(), policy_type=PolicyV2, start_host_count=1, last_round=1
    )
    keyed_run, spec = cluster.keyed_run, cluster.run.manifest.recipe.dataset
    names, kept_index = cluster.run.manifest.list_group_names(0), count_chunks(spec) - 2
    ranges = (ChunkRange(0, kept_index),)
    offsets = range(0, kept_index * spec.chunk_bytes, spec.chunk_bytes)
    digests = tuple(hash_chunk(keyed_run.text[start:][: spec.chunk_bytes]) for start in offsets)
    actions = (
        ExcludeData(ranges, kept_index + 1),
        RemoveData(RemovedChunks(ranges, digests), (RoundReaders(1, (0,)),)),
    )

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        for number, action in enumerate(actions, 1):
            order = keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
            await cluster.create_session("owner").call_replica(SUBMIT_ORDER, OrderRequest(order))
        for name in *names, "referee-0":
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        await asyncio.sleep(20)
        assert all(
            cluster.nodes[name].members[0].deriver.get_derived_round() == 1 for name in names
        )

    cluster.loop.run(run_scenario())


@expect_failure("the leader does not ask the aggregators for the shards")
def test_no_dataset_is_added_after_the_lease_of_its_shards_has_expired(monkeypatch):
    monkeypatch.setattr(unordered_datasets, "LEASE_MS", lease_ms := 24_000)
    cluster = create_decoder_cluster()

    async def run_scenario():
        cluster.start_nodes()
        await store_dataset(cluster, 1)
        await asyncio.sleep(1.2 * lease_ms / 1000)
        check_precondition(not any(read_shard_files(cluster)), "the shards are deleted")
        with suppress(InvalidRequestError):
            await submit_order(cluster, 1, ADDITION)
        await asyncio.sleep(1)
        assert not cluster.observer.state.training_amendments

    cluster.loop.run(run_scenario())


@expect_failure("a step copies the weights that a reader still holds, without a lease")
@run_simulated
async def test_slow_readers_keep_an_aggregator_within_its_budget(peak_counts):
    groups = ((0, 1, 2), (0, 1, 2))
    cluster = await Cluster(12, 2 * STRIPE_PARAMETERS, groups, cache_bytes=1).start()
    unsent_replies = []
    for round_number in range(1, 6):
        await run_derived_rounds(cluster, 1)
        digest = cluster.state.head_commit.results[0].weights
        request = ObjectRead(0, round_number, digest)
        unsent_replies.append(await get_member(cluster).downloads.get_weights(request))
    assert max(peak_counts.values()) <= MAX_ARRAY_COUNT
