"""A version 1 run rechecks final work whose passes are void, and logs only a fake."""

from roundledger.protocol.manifest import Policy
from tests.referee.test_confirmations import wait_for_rounds
from tests.replica.test_due_rechecks import (
    convict_participants,
    create_single_auditor_cluster,
    finalize_fakes,
    void_final_passes,
)


def test_final_fake_of_version_1_gets_an_advisory_after_its_pass_is_void():
    cluster = create_single_auditor_cluster(host_count=2, policy_type=Policy)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=[2])
        cluster.start_node("referee-0")
        await convict_participants(cluster, cluster.create_session("replica-0"))
        await wait_for_rounds(40)
        assert 1 in cluster.observer.state.convictions
        assert cluster.observer.state.advisories

    cluster.loop.run(run_scenario())


def test_correct_work_is_executed_once_also_across_a_restart():
    cluster = create_single_auditor_cluster(policy_type=Policy)

    async def run_scenario():
        await void_final_passes(cluster, cluster.create_session("replica-0"))
        counts = []
        for _ in range(2):
            cluster.start_node("referee-0")
            await wait_for_rounds(10)
            metrics = cluster.nodes["referee-0"].collect_metrics()
            counts.append(metrics["roundledger_referee_reexecutions_total"])
            cluster.kill_process("referee-0")
        assert counts == [cluster.observer.state.final_round, 0]
        assert not cluster.observer.state.advisories

    cluster.loop.run(run_scenario())
