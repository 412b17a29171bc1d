"""Open bugs and limits of the storage. Each test asserts what the product lacks."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
)
from roundledger.server.aggregator.ingest.equivocation import MAX_HEADERS_PER_EXECUTOR
from roundledger.server.aggregator.serve.snapshot_pins import SnapshotPins
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.storage.disk import StorageError
from tests.aggregator import test_memory_budget
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.aggregator.test_equivocation import CHEATER, send_future_headers
from tests.aggregator.test_memory_budget import MAX_ARRAY_COUNT, STRIPE_PARAMETERS
from tests.aggregator.test_step_in_place import run_derived_rounds
from tests.support.known_issues import expect_failure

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


@expect_failure("a step copies a state that a peer is reading and that the disk cannot take")
@run_simulated
async def test_full_disk_keeps_an_aggregator_within_its_budget(peak_counts, monkeypatch):
    async def refuse_state(*_):  # A mock would keep its arguments.
        raise StorageError("the disk is full")

    monkeypatch.setattr(SnapshotPins, "pin_state", refuse_state)
    groups = ((0, 1, 2), (0, 1, 2))
    cluster = await Cluster(12, 2 * STRIPE_PARAMETERS, groups, cache_bytes=1).start()
    await run_derived_rounds(cluster, 1)
    for index, result in enumerate(cluster.state.head_commit.results):
        request = ObjectRead(index, 1, result.weights, max_bytes=64)
        await cluster.nodes[0].members[index].group.get_object(request)
    await run_derived_rounds(cluster, 2)
    assert max(peak_counts.values()) <= MAX_ARRAY_COUNT
