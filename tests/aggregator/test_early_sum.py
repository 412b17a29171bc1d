"""A round that a rollback makes final at once needs no further addition of its updates."""

from roundledger.server.aggregator import sizes
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_step_in_place import get_member, run_derived_rounds
from tests.simulation.loop import wait_until


@run_simulated
async def test_the_oldest_round_of_a_rollback_has_its_new_sum_before_its_commit(monkeypatch):
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    cluster = await Cluster(12, archive=create_archive(), cache_bytes=1).start()
    await run_derived_rounds(cluster, 2)
    cluster.replica.convict_participant(0)
    await cluster.fill_round()
    cluster.replica.seal_round()
    await wait_until(get_member(cluster).deriver.list_seal_results)
    seal_indexes = get_member(cluster).states.sums.seal_indexes
    assert seal_indexes[1] == cluster.state.rounds[1].seal_index
    await cluster.close_round()
