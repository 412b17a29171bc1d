"""Open bugs and limits of audits and disputes. Each test asserts what the product lacks."""

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol import entries
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.orders import Pardon
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.client.scenarios import (
    wait_for_completion,
)
from tests.referee import test_final_fakes
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_confirmations import can_volunteer_start, wait_for_rounds
from tests.referee.test_final_fakes import start_colluding_auditors
from tests.referee.test_late_games import create_disputable_cluster
from tests.referee.test_mistakes import create_audited_cluster
from tests.support.known_issues import expect_failure

plugin_referee = test_final_fakes.plugin_referee
CHALLENGER = 50


@expect_failure("a header has no signing time")
def test_equivocation_after_a_pardon_in_a_round_that_it_covers_convicts():
    script = AuditScript(2, 1)
    script.apply(REVISION)
    script.open_round()
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    proof = EquivocationProof(*(script.build_header(0, variant) for variant in "ab"))
    script.append(entries.RecordEquivocation(proof))
    assert 0 in script.state.convictions


@expect_failure("no trusted node re-executes a contribution that its drawn auditor has passed")
def test_fake_that_a_colluding_auditor_passes_does_not_become_final():
    script = AuditScript(1, 1)
    script.apply(REVISION)
    script.run_rounds(fakes=[0])
    script.settle_rounds()
    assert script.state.final_round == 0


@expect_failure("the ledger cannot tell a run of fakes from a wrong installation")
def test_volunteer_starts_in_a_plugin_run_of_fakes_without_an_order(plugin_referee):
    cluster = create_audited_cluster()

    async def run_scenario():
        await start_colluding_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index, behaviors=[CorruptOperation()])
        await wait_for_completion(cluster)
        await wait_for_rounds(20)
        assert await can_volunteer_start(cluster)

    cluster.loop.run(run_scenario())


@expect_failure("the referee is no substitute")
def test_recomputed_round_commits_without_an_online_volunteer():
    cluster = create_disputable_cluster(last_round=2, rederivation=Rederivation.FULL)

    async def run_scenario():
        cluster.start_nodes()
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        for index in range(2):
            cluster.kill_process(f"participant-{index}")
        await auditor.open_challenge(1, 0)
        await wait_for_offences(cluster, 1)
        await wait_for_rounds(50)
        assert cluster.observer.state.head_round == 2

    cluster.loop.run(run_scenario())
