"""Open bugs of verification. The README lists them."""

import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.export import export_run
from roundledger.verify.export_directory import open_export
from roundledger.verify.export_index import read_snapshot_index, write_index
from roundledger.verify.replay import replay_export
from tests.client.scenarios import create_cluster, start_auditors
from tests.verify.conftest import ROUND_COUNT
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


@pytest.mark.xfail(strict=True, raises=VerificationError, reason="nobody signs an export's index")
def test_export_repairs_a_file_whose_author_rewrote_the_index(finished_run, export_copy):
    directory = open_export(export_copy, None)
    directory.get_updates_path(2, 0).write_bytes(b"")
    write_index(directory, read_snapshot_index(directory))
    finished_run.query_cluster(export_run, export_copy)
    assert replay_export(export_copy).final_rounds == ROUND_COUNT
