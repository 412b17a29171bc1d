"""What the screens measure, and a member whose statistics are wrong."""

from collections import Counter
from contextlib import AsyncExitStack

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.entries import Entry, RecordScreens
from roundledger.protocol.manifest import MILLION, AuditPolicy
from roundledger.protocol.orders import AmendAuditPolicy
from roundledger.server.aggregator import pacing
from roundledger.server.aggregator.derive import leverages
from roundledger.server.aggregator.endpoints import StatisticsReply
from roundledger.server.aggregator.store.catalog import RoundTask
from roundledger.training.codecs import create_codec
from roundledger.training.leverage import measure_leverages
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_selective_rollback import SELECTIVE
from tests.simulation.loop import wait_until

HOST_COUNT, OUTLIER_INDEX = 12, 5
SWAPPED_INDEXES = (*range(OUTLIER_INDEX - 1), OUTLIER_INDEX, OUTLIER_INDEX - 1, *range(6, 12))


@pytest.mark.parametrize("stripe_count", [1, 2])
@pytest.mark.parametrize(
    "wrong_fields", [{"host_indexes": SWAPPED_INDEXES}, {"parameter_count": 0}]
)
@run_simulated
async def test_wrong_statistics_are_fetched_from_another_member(stripe_count, wrong_fields):
    cluster = await Cluster(HOST_COUNT, 8200, ((0, 1, 2),) * stripe_count, screen_count=1).start()

    def corrupt_first_reply(source, target, endpoint, message_type, data):
        if message_type is not StatisticsReply:
            return data
        cluster.network.message_editors.clear()
        statistics = decode(data, StatisticsReply).statistics
        return encode(StatisticsReply(replace(statistics, **wrong_fields)))

    cluster.network.message_editors.append(corrupt_first_reply)
    round_ = cluster.replica.open_round()
    zeros = [bytes(len(upload.payload)) for upload in cluster.build_uploads(0)]
    await cluster.submit_uploads(cluster.build_uploads(OUTLIER_INDEX, payloads=zeros))
    await wait_until(lambda: round_.contributions)
    await cluster.run_rounds(1)
    await wait_until(lambda: round_.audits.is_screened)
    assert not cluster.network.message_editors
    screens = decode(cluster.replica.encoded_entries[-1], Entry).command
    assert screens == RecordScreens(round_.seal_index, (OUTLIER_INDEX,))


@pytest.mark.parametrize("is_measurer_down", [False, True])
@run_simulated
async def test_a_fully_audited_round_is_measured_once_despite_a_rollback(
    monkeypatch, is_measurer_down
):
    measured_counts = Counter()

    def count_payloads(recipe, state, payloads, stripe_sum):
        measured_counts["while summing" if stripe_sum else "in a second pass"] += len(payloads)
        return measure_leverages(recipe, state, payloads, stripe_sum)

    monkeypatch.setattr(leverages, "measure_leverages", count_payloads)
    cluster = await Cluster(HOST_COUNT, 8200, screen_count=1, policy=SELECTIVE).start()
    cluster.replica.apply_order(AmendAuditPolicy(AuditPolicy(sample_ppm=MILLION, screen_count=1)))
    if is_measurer_down:
        cluster.crash_node(1)
    round_ = cluster.replica.open_round()
    # All of its norm is in one parameter of each chunk.
    spike = np.zeros(8200, np.int32)
    spike[::4096] = 2**14
    payload = create_codec(cluster.recipe.update_codec).encode(spike, cluster.recipe.norm_cap)
    await cluster.submit_uploads(cluster.build_uploads(OUTLIER_INDEX, payloads=[payload]))
    await wait_until(lambda: round_.contributions)
    await cluster.fill_round()
    for is_rolled_back in False, True:
        if is_rolled_back:
            cluster.replica.convict_participant(0)
        await cluster.close_round()
        await wait_until(lambda: round_.audits.is_screened)
        screens = decode(cluster.replica.encoded_entries[-1], Entry).command
        assert screens == RecordScreens(round_.seal_index, (OUTLIER_INDEX,))
        if not is_rolled_back:
            assert measured_counts == {
                "in a second pass" if is_measurer_down else "while summing": HOST_COUNT
            }
    assert measured_counts["in a second pass"] == HOST_COUNT * is_measurer_down


@run_simulated
async def test_a_backup_that_waits_for_the_archiver_delays_no_screen(monkeypatch):
    monkeypatch.setattr(pacing, "MAX_ATTACHED_PARAMETER_COUNT", 0)
    cluster = await Cluster(12, screen_count=2, archive=create_archive()).start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    async with AsyncExitStack() as stack:
        for node in cluster.nodes.values():
            store = node.members[0].store
            # The archiver holds this lock during its requests.
            await stack.enter_async_context(store.history.lock_round(1))
            store.catalog.request_task(1, RoundTask.BACK_UP_SUM)
            store.changes.notify()
        await cluster.run_rounds(1)
        await wait_until(lambda: cluster.state.rounds[2].audits.is_screened)
