"""With `archive_sums`, a round that a rollback summed again is archived as its sum too."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.harness.behaviors import Equivocate
from roundledger.protocol.api.stripes import GET_DELTA, ObjectRead
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2, Rederivation
from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.training.sum_coding import MAGIC
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.client.scenarios import (
    ROUND_MS,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)

HOST_COUNT = 2


def test_the_sums_and_the_struck_updates_replay_a_rollback(tmp_path, monkeypatch):
    """Before the export, the group loses its disks, and the archive the abandoned deltas."""
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    cluster = create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        rederivation=Rederivation.SELECTIVE,
        start_host_count=HOST_COUNT + 1,
        last_round=7,
        window_ms=3 * ROUND_MS,
        audit=AuditPolicy(sample_ppm=MILLION, screen_count=0),
    )
    cluster.aggregator_settings = AggregatorSettings(
        retention_rounds=1, archive_sums=True, archive_durability_ms=2_000
    )

    async def run_scenario():
        archive = cluster.archive = create_archive()
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        fault = Equivocate(first_round=4, last_round=4, phase="committed")
        cluster.start_participant(HOST_COUNT, behaviors=[fault])
        await wait_for_completion(cluster)
        await asyncio.sleep(60)
        retained = [item for i in cluster.observer.final_rounds for item in i.retained_commits]
        assert retained
        for commit in retained:
            prefix = f"{cluster.run.run_id.hex()}/stripe-0/{commit.round_number:010}"
            assert f"{prefix}/sum-000000" in archive.objects
            assert f"{prefix}/000000" not in archive.objects
            del archive.objects[f"{prefix}/delta-{commit.results[0].delta.hex()}"]
        names = cluster.run.manifest.list_group_names(0)
        for name in names:
            cluster.kill_process(name)
            cluster.disks[name].wipe()
        for name in names:
            cluster.start_node(name)
        await asyncio.sleep(120)
        session = cluster.create_session("reader")
        session.retry_timeout_ms = 10_000
        for commit in retained:
            request = ObjectRead(0, commit.round_number, commit.results[0].delta)
            await session.call(["aggregator-0"], GET_DELTA, request)
        await export_run(session, cluster.run, tmp_path)
        return len(retained)

    retained_count = cluster.loop.run(run_scenario())
    assert (tmp_path / "manifest.bin").read_bytes().startswith(b"roundledger export 3\n")
    assert all(path.read_bytes().startswith(MAGIC) for path in tmp_path.rglob("*.sum.bin"))
    report = replay_export(tmp_path, from_sums=True)
    assert report.checked_counts["retained_commits"] == retained_count
    assert not report.checked_counts["reexecuted_contributions"]
    assert replay_export(tmp_path).final_checkpoint_digest == report.final_checkpoint_digest


@pytest.mark.parametrize(("summed_count", "expected"), [(9, True), (8, False)])
@run_simulated
async def test_updates_stay_if_a_retained_commit_lacks_one_of_them(summed_count, expected):
    cluster = await Cluster(
        8, archive=create_archive(), retention_rounds=9, archive_sums=True
    ).start()
    await cluster.run_rounds(1, is_finalized=True)
    store = cluster.nodes[0].members[0].store
    commit = await store.load_commit(1)
    retained = SimpleNamespace(seal_index=20, contribution_count=summed_count)
    struck = [SimpleNamespace(accept_index=index, strike_index=30) for index in (10, 25)]
    reply = SimpleNamespace(headers=range(8), struck=struck, retained_commits=[retained])

    async def read_confirmed(endpoint, request, extract_value):
        return extract_value(reply)

    store.ledger.read_confirmed = read_confirmed
    store.ledger.list_abandoned_commits = lambda _: [retained]
    assert await store.backups.is_sum_sufficient(commit) is expected
