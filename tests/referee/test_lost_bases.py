"""A group loses every disk while audits and checks rest on a commit that holds a fake."""

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.manifest import MILLION, AuditPolicy, Policy, PolicyV2
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.serve.downloads import DownloadHandler
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    ROUND_MS,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
)
from tests.simulation.loop import CURRENT_PROCESS, wait_until
from tests.simulation.test_group_loss import HOST_COUNT, wipe_aggregators
from tests.support.convictions import get_convictions

CHEATER, FAKE_ROUND = HOST_COUNT, 2


def create_audited_cluster(policy_type, replica_count=1):
    return create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=policy_type,
        replica_count=replica_count,
        last_round=FAKE_ROUND + 2,
        start_host_count=HOST_COUNT + 1,
        audit=AuditPolicy(sample_ppm=MILLION),
    )


async def lose_base(cluster):
    """Round 3 is computed on the fake of round 2, whose update and delta are then lost."""
    cluster.start_nodes()
    start_auditors(cluster)
    for index in range(HOST_COUNT):
        cluster.start_participant(index)
    fault = CorruptOperation(step_index=1, operation_index=9, first_round=FAKE_ROUND)
    cluster.start_participant(CHEATER, behaviors=[fault])
    await cluster.wait_for_state(lambda state: len(state.active_auditors) == 2)
    for index in AUDITOR_INDEXES:
        cluster.participants[index].pause()
    await cluster.wait_for_state(lambda state: state.head_round == FAKE_ROUND + 1)
    await wipe_aggregators(cluster, HOST_COUNT + 1)
    await cluster.wait_for_state(lambda state: state.convictions)
    for index in AUDITOR_INDEXES:
        cluster.participants[index].resume()


@pytest.mark.parametrize("policy_type", [Policy, PolicyV2])
def test_run_continues_without_the_audits_on_a_lost_base(tmp_path, policy_type):
    cluster = create_audited_cluster(policy_type)

    async def run_scenario():
        await lose_base(cluster)
        state = await cluster.wait_for_state(lambda state: state.is_run_complete, 40 * ROUND_MS)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)
        return state

    state = cluster.loop.run(run_scenario())
    assert list(get_convictions(state)) == [CHEATER] and state.variations
    hosts = [[i.host_index for i in item.contributions] for item in cluster.observer.final_rounds]
    assert hosts[FAKE_ROUND - 1 :] == [list(range(HOST_COUNT))] * 3
    assert not replay_export(tmp_path).advisories


def test_member_that_does_not_answer_may_have_the_base(monkeypatch):
    cluster, get_delta = create_audited_cluster(PolicyV2, 3), DownloadHandler.get_delta
    probes = []

    async def answer_unless_probed(service, request):
        if request.max_bytes == 1 and CURRENT_PROCESS.get().name == "aggregator-2":
            probes.append(request)
            raise UnavailableError("the disk is slow")
        return await get_delta(service, request)

    monkeypatch.setattr(DownloadHandler, "get_delta", answer_unless_probed)

    async def run_scenario():
        await lose_base(cluster)
        await wait_until(lambda: len(probes) > 1, interval_ms=ROUND_MS // 2)
        assert not cluster.observer.state.variations

    cluster.loop.run(run_scenario())
