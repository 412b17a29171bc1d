"""Open bugs of verification. The README lists them."""

import pytest

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy
from roundledger.verify.downloads import fetch_verified_certificate
from tests.client.scenarios import create_cluster, start_auditors, wait_for_completion
from tests.referee.scenarios import ManualAuditor
from tests.support.convictions import get_convictions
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
