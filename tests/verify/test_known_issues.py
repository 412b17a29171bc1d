"""Open bugs of verification. The README lists them."""

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.protocol.api.attestations import GET_CREDIT
from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.replies import UnavailableError
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.findings import fetch_current_credit
from tests.client.scenarios import create_cluster, start_auditors, wait_for_completion
from tests.ledger.test_related_runs import RunScript, build_finalization
from tests.referee.scenarios import ManualAuditor
from tests.support.convictions import get_convictions
from tests.support.related_runs import build_successor, cosign_statement
from tests.verify.conftest import LATE_CHEATER
from tests.verify.test_ledger_notices import replace_key, sign_again


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a file can omit the owner's replacements"
)
def test_certificate_of_replaced_keys_is_refused_offline():
    cluster = create_cluster(replica_count=5, start_host_count=1, last_round=1)

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.is_run_complete)
        session = cluster.create_session("user")
        await replace_key(cluster, session, 0)
        genuine = await fetch_verified_certificate(session, cluster.run)
        for index in (1, 2):
            await replace_key(cluster, session, index)
        return genuine.certificate

    certificate = cluster.loop.run(play_scenario())
    with pytest.raises(VerificationError):
        sign_again(cluster.keyed_run, certificate, orders=(), lineage_contribution_count=777)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that count would be false")
def test_certificate_has_the_count_that_replay_of_0_1_0_requires():
    cluster = create_cluster(last_round=2, audit=AuditPolicy(sample_ppm=MILLION, repeat_ppm=0))

    async def play_scenario():
        cluster.start_nodes()
        cluster.start_participant(9, is_host=False, is_auditor=True, behaviors=[PassFakes()])
        await cluster.wait_for_state(lambda state: state.active_auditors)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        await wait_for_completion(cluster)
        await (await ManualAuditor(cluster, 50).enroll()).open_challenge(2, 0)
        state = await cluster.wait_for_state(lambda state: set(get_convictions(state)) == {0, 9})
        session = cluster.create_session("user")
        session.observe_position(state.position)
        return await fetch_verified_certificate(session, cluster.run)

    # That release counts every logged pass for good.
    assert cluster.loop.run(play_scenario()).finalization.lineage_reexecuted_count == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the continued round is logged")
def test_successor_logs_a_lost_withdrawal_of_an_earlier_round():
    parent = RunScript()
    parent.finalize_round()
    parent.finalize_round()
    successor = RunScript(build_successor(parent.keyed_run, build_finalization(parent, 2)))
    successor.finalize_round()
    parent.apply_order(Withdraw(1, 1, "reason", None, None))
    successor.apply(parent.build_report(2))
    assert successor.get_statuses()[0].withdrawals


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the notice has no nonce")
def test_old_credit_notice_hides_no_conviction_since_the_last_final_round(finished_run):
    keyed_run = finished_run.cluster.keyed_run

    def repeat_old_notice(endpoint, request, reply):
        if endpoint is not GET_CREDIT:
            return reply
        notice = replace(reply.notice.body, is_convicted=False)
        return replace(reply, notice=Cosigned(notice, cosign_statement(keyed_run, notice)))

    with pytest.raises(UnavailableError):
        finished_run.query_mirror(repeat_old_notice, fetch_current_credit, LATE_CHEATER)
