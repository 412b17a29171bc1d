import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.protocol.contributions import Slot
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError
from roundledger.server.aggregator.ingest.equivocation import FILE_NAME, MAX_HEADERS_PER_EXECUTOR
from roundledger.server.aggregator.store import header_log
from tests.aggregator.cluster import Cluster, run_simulated
from tests.simulation.loop import wait_until

CHEATER = 3


async def start_with_conflict(**options):
    cluster = await Cluster(**options).start()
    cluster.replica.open_round()
    return cluster, cluster.build_uploads(CHEATER), cluster.build_uploads(CHEATER, "other")


async def expect_conviction(cluster):
    await wait_until(lambda: CHEATER in cluster.state.convictions)
    assert cluster.state.convictions[CHEATER].offence == "equivocation"


async def send_future_headers(cluster, count):
    for round_number in range(100, 100 + count):
        [upload] = cluster.build_uploads(CHEATER, slot=Slot(round_number, bytes(32), CHEATER))
        with pytest.raises(RequestError):
            await cluster.send_upload(0, upload)


@pytest.mark.parametrize("phase", ["open", "committed", "final"])
@run_simulated
async def test_a_second_header_convicts_in_every_phase(phase):
    cluster, _, [second] = await start_with_conflict()
    await cluster.fill_round()
    if phase != "open":
        await cluster.close_round()
    if phase == "final":
        await cluster.run_rounds(10, is_finalized=True)
    with pytest.raises(InvalidRequestError):
        await cluster.send_upload(1, second)
    await expect_conviction(cluster)


async def keep_headers(cluster):
    await asyncio.sleep(1)


async def evict_headers(cluster):
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)
    await asyncio.sleep(1)
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)
    await asyncio.sleep(1)


async def lose_headers(cluster):
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].delete_file(FILE_NAME)
        cluster.start_node(index)
    await cluster.wait_until_ready()


async def fill_limit_without_peers(cluster):
    await evict_headers(cluster)
    cluster.crash_node(1)
    cluster.crash_node(2)
    await send_future_headers(cluster, 4 * MAX_HEADERS_PER_EXECUTOR)


@pytest.mark.parametrize(
    "prepare", [keep_headers, evict_headers, lose_headers, fill_limit_without_peers]
)
@run_simulated
async def test_a_second_header_on_an_abandoned_base_convicts(prepare):
    cluster = await Cluster().start()
    await cluster.run_rounds(1)
    cluster.replica.open_round()
    [second] = cluster.build_uploads(CHEATER, "other")
    await cluster.run_rounds(1)
    cluster.replica.convict_participant(0)
    await cluster.run_rounds(3, is_finalized=True)
    await prepare(cluster)
    assert list(cluster.state.convictions) == [0]
    with pytest.raises(RequestError):
        await cluster.send_upload(0, second)
    await expect_conviction(cluster)


@run_simulated
async def test_unaccepted_headers_at_disjoint_groups_convict():
    cluster, first, second = await start_with_conflict(
        parameter_count=8200, stripe_groups=((0,), (1,), (2,))
    )
    assert await cluster.send_upload(1, first[1]) == "stored"
    assert await cluster.send_upload(2, second[2]) == "stored"
    await cluster.submit_uploads(cluster.build_uploads(0))
    await wait_until(lambda: cluster.state.open_round.contributions)
    await cluster.close_round()
    await expect_conviction(cluster)


@run_simulated
async def test_an_isolated_node_keeps_the_header_through_a_flood_and_a_crash():
    cluster, _, [second] = await start_with_conflict()
    await asyncio.sleep(0.1)
    cluster.isolate_node(0)
    await wait_until(lambda: not cluster.nodes[0].is_ready())
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)
    with pytest.raises(UnavailableError):
        await cluster.send_upload(0, second)
    assert cluster.get_metric(0, "evidence_headers") == MAX_HEADERS_PER_EXECUTOR + 1
    cluster.crash_node(0)
    await cluster.run_rounds(2, is_finalized=True)
    cluster.network.heal()
    cluster.start_node(0)
    await expect_conviction(cluster)


@pytest.mark.parametrize("is_payload_valid", [True, False])
@run_simulated
async def test_a_flood_of_unsettled_headers_hides_no_conflict_with_a_final_round(is_payload_valid):
    cluster, _, [second] = await start_with_conflict()
    await cluster.run_rounds(1, is_finalized=True)
    cluster.crash_node(1)
    cluster.crash_node(2)
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)
    with pytest.raises(RequestError):
        await cluster.send_upload(0, second if is_payload_valid else replace(second, payload=b"x"))
    await expect_conviction(cluster)


@run_simulated
async def test_a_header_sent_before_its_round_opens_convicts():
    cluster = await Cluster().start()
    base_digest = cluster.state.manifest.initial_checkpoint.compute_weights_digest()
    await send_future_headers(cluster, 3 * MAX_HEADERS_PER_EXECUTOR)
    await asyncio.sleep(1)
    [early] = cluster.build_uploads(CHEATER, "other", Slot(1, base_digest, CHEATER))
    with pytest.raises(RequestError):
        await cluster.send_upload(0, early)
    assert cluster.get_metric(0, "evidence_headers") == MAX_HEADERS_PER_EXECUTOR
    cluster.replica.open_round()
    with suppress(InvalidRequestError):
        await cluster.submit_uploads(cluster.build_uploads(CHEATER))
    await expect_conviction(cluster)


@run_simulated
async def test_a_node_that_restarts_while_cut_off_keeps_a_header_through_another_crash():
    cluster, _, [second] = await start_with_conflict()
    await asyncio.sleep(0.1)
    cluster.isolate_node(0)
    cluster.crash_node(0)
    cluster.start_node(0)
    await asyncio.sleep(1)
    forged = replace(second, header=replace(second.header, signature=bytes(64)))
    for upload in (forged, second):
        with pytest.raises(UnavailableError, match="catching up"):
            await cluster.send_upload(0, upload)
    await send_future_headers(cluster, 2 * MAX_HEADERS_PER_EXECUTOR)
    cluster.crash_node(0)
    await cluster.run_rounds(2, is_finalized=True)
    cluster.network.heal()
    cluster.start_node(0)
    await expect_conviction(cluster)
    await wait_until(lambda: not cluster.list_files(0, "spool"))


@run_simulated
async def test_headers_that_became_final_during_a_restart_do_not_stay_on_the_disk():
    cluster = await Cluster().start()
    with patch.object(header_log, "MIN_REWRITE_RECORD_COUNT", 1):
        await cluster.run_rounds(3)
        cluster.crash_node(2)
        await cluster.finalize_rounds()
        cluster.start_node(2)
        await asyncio.sleep(5)
    assert cluster.list_files(2, FILE_NAME)
    assert await header_log.HeaderLog(cluster.disks[2], FILE_NAME, list).recover() == []
