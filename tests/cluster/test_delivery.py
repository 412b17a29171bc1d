"""Retries, equivocation and arrival order, on real processes."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, ContributionStatus
from roundledger.protocol.history import Offence
from roundledger.protocol.replies import UnavailableError
from tests.client.scenarios import assert_final_lineage
from tests.cluster.support import DECODER_TRAINING, IS_FULL_SIZE, REPLICA_COUNT, start_test_run
from tests.support.convictions import get_convictions

AGGREGATOR_NAMES = ("aggregator-0", "aggregator-1", "aggregator-2")
MINORITY_NAMES = ("replica-0", "aggregator-0")
ORDER_COUNT, ORDERED_HOST_COUNT = (100, 32) if IS_FULL_SIZE else (2, 8)


async def upload_until_accepted(test_run, node_name, host):
    await test_run.wait_for_reply(
        node_name,
        UPLOAD_STRIPE,
        host.build_upload(),
        lambda reply: reply.status != ContributionStatus.STORED,
    )


async def run_partition(path, restarts_minority):
    async with start_test_run(path, 3, use_proxies=True, last_round=1) as test_run:
        cluster = test_run.cluster
        auditor_index = await test_run.start_paused_auditor()
        retrier, equivocator, other_host = await test_run.enroll_manual_hosts(3)
        state = await test_run.wait_for_state(lambda state: state.open_round)
        open_index = state.open_round.open_index
        await test_run.wait_for_reply(
            "aggregator-0", GET_HEALTH, Empty(), lambda item: item.position.log_index >= open_index
        )
        cluster.links.partition(MINORITY_NAMES, sorted(set(cluster.nodes) - set(MINORITY_NAMES)))

        # The majority gets the equivocator's honest update, so no audit can convict it.
        for upload in (retrier.build_upload(), equivocator.build_upload(other_host.execution)):
            with pytest.raises(UnavailableError):
                await test_run.call_node("aggregator-0", UPLOAD_STRIPE, upload)
        for host in (retrier, retrier, equivocator, other_host):
            for name in AGGREGATOR_NAMES[1:]:
                await upload_until_accepted(test_run, name, host)
        await test_run.wait_for_state(lambda state: state.head_round == 1)
        assert (state.head_commit.contribution_count, get_convictions(state)) == (3, {})

        if restarts_minority:
            cluster.restart_nodes(*MINORITY_NAMES)
        cluster.links.heal()
        await test_run.wait_for_state(lambda state: get_convictions(state))
        await test_run.fleet.resume_participants([auditor_index])
        await test_run.wait_for_state(lambda state: state.is_run_complete)
        for name in AGGREGATOR_NAMES:
            upload = replace(retrier.build_upload(), min_log_index=state.log_index)
            reply = await test_run.retry_call(name, UPLOAD_STRIPE, upload)
            assert reply.status == ContributionStatus.FINAL
        credit = await test_run.connection.fetch_participant(retrier.index)
    assert credit.credited_round_count == 1
    offences = {index: conviction.offence for index, conviction in get_convictions(state).items()}
    assert offences == {equivocator.index: Offence.EQUIVOCATION}
    assert_final_lineage(test_run, [[retrier.index, other_host.index]])


@pytest.mark.parametrize("restarts_minority", [False, True])
def test_retry_counts_once_and_equivocation_convicts_after_a_partition(tmp_path, restarts_minority):
    asyncio.run(run_partition(tmp_path, restarts_minority))


async def run_delivery_order(path, random):
    host_count = ORDERED_HOST_COUNT
    async with start_test_run(
        path, host_count, training=DECODER_TRAINING, replica_count=REPLICA_COUNT, last_round=1
    ) as test_run:
        hosts = await test_run.enroll_manual_hosts(host_count)
        await test_run.wait_for_state(lambda state: state.open_round)
        group_names = test_run.run.manifest.list_group_names(0)
        random.shuffle(hosts)
        for host in hosts:
            await upload_until_accepted(test_run, random.choice(group_names), host)
        await test_run.wait_for_state(lambda state: state.is_run_complete)
    (final_round,) = test_run.observer.final_rounds
    accepted = sorted(final_round.contributions, key=lambda item: item.accept_index)
    assert [item.host_index for item in accepted] == [host.index for host in hosts]
    assert_final_lineage(test_run, [range(host_count)])


@pytest.mark.parametrize("seed", range(ORDER_COUNT))
def test_every_delivery_order_gives_the_single_process_digest(tmp_path, seed):
    asyncio.run(run_delivery_order(tmp_path, Random(seed)))
