"""Evidence of equivocation around pardons, and beside headers that cannot be settled."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from roundledger.protocol.contributions import Slot
from roundledger.protocol.entries import Accept, ActivateRevision
from roundledger.protocol.orders import ExcludeData, Pardon
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.takedowns import ChunkRange
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_selective_rollback import SELECTIVE
from tests.support.convictions import get_convictions

CHEATER = 3


def build_conflict(cluster, round_number):
    slot = Slot(round_number, bytes([1]) * 32, CHEATER)
    return [cluster.build_uploads(CHEATER, variant, slot)[0].header for variant in "ab"]


def get_detector(cluster, index):
    return cluster.nodes[index].members[0].uploads._detector


async def start_with_conviction():
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.open_round()
    cluster.replica.convict_participant(CHEATER)
    await asyncio.sleep(1)
    return cluster


@run_simulated
async def test_a_pardoned_equivocation_hides_no_new_one_and_is_not_logged():
    cluster = await start_with_conviction()
    cluster.replica.apply_order(Pardon((CHEATER,)))
    await asyncio.sleep(1)
    log_index = cluster.state.log_index
    get_detector(cluster, 0).add_headers([*build_conflict(cluster, 1), *build_conflict(cluster, 2)])
    await asyncio.sleep(5)
    assert cluster.state.convictions[CHEATER].slot.round_number == 2
    assert cluster.state.log_index == log_index + 1


@run_simulated
async def test_a_member_that_has_yet_to_see_a_pardon_keeps_the_evidence():
    cluster = await start_with_conviction()
    cluster.replica.apply_order(Pardon((CHEATER,)))
    get_detector(cluster, 0).add_headers(build_conflict(cluster, 2), is_settled=True)
    await asyncio.sleep(5)
    assert CHEATER in cluster.state.convictions


@run_simulated
async def test_the_headers_of_a_convicted_key_are_dropped():
    cluster = await start_with_conviction()
    with suppress(RequestError):
        await cluster.send_upload(0, cluster.build_uploads(CHEATER)[0])
    await asyncio.sleep(5)
    assert not any(cluster.get_metric(index, "evidence_headers") for index in cluster.indexes)


@run_simulated
async def test_an_undecodable_header_blocks_no_other():
    cluster = await Cluster().start()
    first, second = build_conflict(cluster, 2)
    damaged = replace(first, body=replace(first.body, slot=Slot(2, bytes(32), -1)))
    get_detector(cluster, 0).add_headers([damaged, first])
    await asyncio.sleep(5)
    cluster.crash_node(0)
    get_detector(cluster, 1).add_headers([second])
    await asyncio.sleep(5)
    assert CHEATER in cluster.state.convictions


@run_simulated
async def test_a_header_under_other_exclusions_is_no_equivocation_and_hides_none():
    cluster = await Cluster().start()
    first, second = build_conflict(cluster, 2)
    key = cluster.keyed_run.get_participant_key(CHEATER)
    lost = key.sign(cluster.state.run_id, first.body, bytes(32))
    get_detector(cluster, 0).add_headers([lost, second, lost])
    await asyncio.sleep(5)
    assert not get_convictions(cluster.state)
    get_detector(cluster, 0).add_headers([first])
    await asyncio.sleep(5)
    assert CHEATER in cluster.state.convictions


async def upload_second_header_after_an_upgrade(exclusions_digest):
    """Return the convictions. Release 0.2.0 accepted the first header despite exclusions."""
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.apply_order(ExcludeData((ChunkRange(0, 1),), 2))
    cluster.replica.open_round()
    key = cluster.keyed_run.get_participant_key(CHEATER)
    first = key.sign(cluster.state.run_id, cluster.build_uploads(CHEATER)[0].header.body)
    cluster.replica.apply(Accept((first,)))
    cluster.replica.apply(ActivateRevision(1))
    await asyncio.sleep(1)  # An upgraded aggregator starts with the exclusion.
    upload = cluster.build_uploads(CHEATER, "b")[0]
    header = key.sign(cluster.state.run_id, upload.header.body, exclusions_digest)
    with suppress(RequestError):
        await cluster.send_upload(0, replace(upload, header=header))
    await asyncio.sleep(5)
    return cluster.state.convictions


@run_simulated
async def test_header_of_a_lost_history_convicts_nobody_in_a_round_from_before_the_upgrade():
    assert not await upload_second_header_after_an_upgrade(bytes(32))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be from a lost history")
@run_simulated
async def test_second_header_for_a_round_from_before_the_upgrade_convicts():
    assert await upload_second_header_after_an_upgrade(None)


@pytest.mark.parametrize("is_stored", [False, True])
def test_upload_from_before_a_pardon_neither_fills_nor_blocks_its_slot(is_stored):
    """The members apply the conviction and the pardon together."""

    async def run_scenario():
        cluster = await Cluster(policy=SELECTIVE).start()
        cluster.replica.open_round()
        await asyncio.sleep(1)
        fakes, log_index = cluster.build_uploads(CHEATER, "fake"), cluster.state.log_index
        cluster.replica.is_accepting = False
        if is_stored:
            await cluster.send_upload(0, fakes[0])
        cluster.replica.convict_participant(CHEATER)
        cluster.replica.apply_order(Pardon((CHEATER,)))
        await asyncio.sleep(1)
        if not is_stored:
            with pytest.raises(UnavailableError, match="pardon"):
                await cluster.send_upload(0, replace(fakes[0], min_log_index=log_index))
        cluster.replica.durable_stripes.clear()  # As the leader does at a conviction.
        cluster.replica.is_accepting = True
        uploads = cluster.build_uploads(CHEATER)
        await cluster.submit_uploads(
            [replace(item, min_log_index=cluster.state.log_index) for item in uploads]
        )
        await asyncio.sleep(1)
        assert cluster.state.find_contribution(uploads[0].header.body)

    run_simulated(run_scenario)()
