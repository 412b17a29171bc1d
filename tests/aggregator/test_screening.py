"""A member's wrong statistics must neither crash a screener nor reach the ledger."""

import pytest
from msgspec.structs import replace

from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.entries import Entry, RecordScreens
from roundledger.server.aggregator.endpoints import StatisticsReply
from tests.aggregator.cluster import Cluster, run_simulated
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
