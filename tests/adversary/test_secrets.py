from unittest.mock import patch

from roundledger.protocol.api.nodes import GET_SKETCH_SEED
from roundledger.protocol.digests import hash_bytes
from roundledger.server.aggregator.derive import screening
from tests.client.scenarios import create_cluster, wait_for_completion


def test_all_aggregators_sketch_with_one_seed_that_no_client_can_read():
    cluster = create_cluster(last_round=3, round_ms=200, window_ms=0)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    with patch.object(screening, "StatisticsCollector", wraps=screening.StatisticsCollector) as spy:
        cluster.loop.run(run_scenario())
    expected_seed = hash_bytes("sketch-seed", cluster.keyed_run.beacon.stored_values[-1])
    assert {call.args[-1] for call in spy.call_args_list} == {expected_seed}
    assert GET_SKETCH_SEED.route is None
