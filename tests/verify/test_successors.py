"""After a hand-over, `fetch` never returns the old run's checkpoint as the latest."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.attestations import GET_LEDGER_NOTICE
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.orders import HandOver, Order, Pause
from roundledger.protocol.replies import UnavailableError
from roundledger.verify.checkpoints import fetch as fetch_module
from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.certificates import verify_handover
from roundledger.verify.evidence.findings import verify_file
from tests.client.scenarios import create_cluster, start_auditors, wait_for_completion
from tests.support.known_issues import expect_failure
from tests.support.runs import derive_key
from tests.verify.conftest import FinishedRun

HANDOVER = HandOver(("http://successor.invalid",), system_roots=False)


@pytest.fixture(scope="module")
def ended_run():
    cluster = create_cluster(start_host_count=1, last_round=1)

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        order = derive_key("owner").sign(cluster.run.run_id, Order(1, HANDOVER))
        await cluster.create_session("owner").call_replica(SUBMIT_ORDER, OrderRequest(order))
        await asyncio.sleep(1)

    cluster.loop.run_until_complete(play_scenario())
    yield FinishedRun(cluster, None, None)
    cluster.loop.close()


@pytest.fixture(autouse=True)
def refuse_connections(monkeypatch):
    def connect_run(*_, **__):
        raise UnavailableError("connection refused")

    monkeypatch.setattr(fetch_module, "connect_run", connect_run)


def test_unreachable_successor_fails_the_fetch(ended_run, tmp_path):
    with pytest.raises(UnavailableError, match=r"successor\.invalid.*--round 1"):
        ended_run.query_cluster(fetch_checkpoint, tmp_path, Selection())


@expect_failure("a successor that has not started looks like an unreachable one", UnavailableError)
def test_latest_checkpoint_is_fetched_before_the_successor_starts(ended_run, tmp_path):
    ended_run.query_cluster(fetch_checkpoint, tmp_path, Selection())


@pytest.mark.parametrize("selection", [Selection(1), Selection(skip_freshness=True)])
def test_checkpoint_of_the_old_run_names_the_successor(ended_run, tmp_path, selection):
    ended_run.query_cluster(fetch_checkpoint, tmp_path, selection)
    assert "successor.invalid" in (tmp_path / "README.md").read_text()
    assert (
        verify_file(tmp_path, ended_run.owner_key).certificate.successor_urls
        == HANDOVER.replica_urls
    )


def test_mirror_cannot_hide_the_hand_over(ended_run, tmp_path):
    def remove_handover(endpoint, request, reply):
        if endpoint is not GET_LEDGER_NOTICE:
            return reply
        body = replace(reply.notice.body, handover=None)
        return replace(reply, notice=replace(reply.notice, body=body))

    with pytest.raises(UnavailableError, match="--skip-freshness"):
        ended_run.query_mirror(remove_handover, fetch_checkpoint, tmp_path, Selection())


@pytest.mark.parametrize(("signer", "action"), [("stranger", HANDOVER), ("owner", Pause())])
def test_only_the_owner_names_a_successor(ended_run, signer, action):
    certificate = ended_run.query_cluster(fetch_verified_certificate)
    with pytest.raises(VerificationError):
        verify_handover(
            certificate, derive_key(signer).sign(certificate.run.run_id, Order(1, action))
        )
