"""Open bugs of verification. The README lists them."""

import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.verify.downloads import fetch_verified_certificate
from tests.client.scenarios import create_cluster, start_auditors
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
