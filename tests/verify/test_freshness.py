"""Only signatures over the reader's nonce show that a certificate is current."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.attestations import GET_ATTESTATION, GET_CONVICTION, GET_CREDIT
from roundledger.protocol.api.reads import GET_CERTIFICATE
from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.errors import ForkError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.orders import Order, ReplaceReplicaKey, Withdraw
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.signatures import Signed
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.downloads import (
    fetch_conviction_evidence,
    fetch_verified_certificate,
    refresh_certificate,
)
from roundledger.verify.evidence import findings as findings_module
from roundledger.verify.evidence.certificates import VerifiedCertificate, check_succession
from roundledger.verify.evidence.findings import refresh_findings, verify_evidence, verify_file
from roundledger.verify.exporting.export_directory import open_export
from tests.client.scenarios import create_cluster, start_auditors
from tests.support.related_runs import cosign_statement
from tests.verify.conftest import EQUIVOCATOR


def refresh_known(session, run, known):
    return refresh_certificate(session, known)


@pytest.fixture
def early(finished_run):
    return open_export(finished_run.early_export, None).read_certificate()


@pytest.fixture
def late(finished_run):
    return open_export(finished_run.export, None).read_certificate()


def test_replayed_attestation_is_refused(finished_run, early):
    replies = {}

    def replay_reply(endpoint, request, reply):
        return replies.setdefault(endpoint, reply) if endpoint is GET_ATTESTATION else reply

    assert finished_run.query_mirror(replay_reply, refresh_known, early).attestation
    with pytest.raises(UnavailableError, match="replayed the attestation"):
        finished_run.query_mirror(replay_reply, refresh_known, early)


@pytest.mark.parametrize("expected", ["another certificate", "attestation signature", "needs 2"])
def test_edited_attestation_is_refused(finished_run, early, expected):
    def edit_reply(endpoint, request, reply):
        if endpoint is not GET_ATTESTATION:
            return reply
        attestation = reply.attestation
        if expected == "needs 2":
            return replace(
                reply, attestation=replace(attestation, cosignatures=attestation.cosignatures[:1])
            )
        if expected == "attestation signature":
            body = replace(attestation.body, finalization=early.finalization)
            attestation = replace(attestation, body=body)
        return replace(reply, certificate=early.certificate, attestation=attestation)

    with pytest.raises(UnavailableError, match=expected):
        finished_run.query_mirror(edit_reply, refresh_known, early)


def test_fetch_finds_the_advisory_or_fails_unless_it_may_skip(finished_run, early, tmp_path):
    stale_endpoints = {GET_CERTIFICATE}

    def edit_reply(endpoint, request, reply):
        is_stale = endpoint in stale_endpoints
        return replace(reply, certificate=early.certificate) if is_stale else reply

    with pytest.raises(CheckpointRefusedError, match="has an advisory"):
        finished_run.query_mirror(edit_reply, fetch_checkpoint, tmp_path, Selection())
    stale_endpoints.add(GET_ATTESTATION)
    with pytest.raises(UnavailableError, match="--skip-freshness"):
        finished_run.query_mirror(edit_reply, fetch_checkpoint, tmp_path, Selection())
    selection = Selection(skip_freshness=True)
    fetched = finished_run.query_mirror(edit_reply, fetch_checkpoint, tmp_path, selection)
    assert fetched.checks_not_run == ("newer_advisories",)
    assert verify_file(tmp_path, finished_run.owner_key).certificate.attestation is None
    fetched = finished_run.query_cluster(fetch_checkpoint, tmp_path / "current", Selection(1))
    assert fetched.checks_not_run == ()


def test_fork_is_told_apart_from_a_later_state(early, late):
    held, later_link = late.finalization, ChainLink(10**6, bytes(32))
    check_succession(early.finalization, held)
    check_succession(held, held)
    order = Signed(Order(1, Withdraw(1, held.round_number, "reason", None, None)), b"")
    next_round = replace(held, round_number=held.round_number + 1, contribution_root=bytes(32))
    check_succession(replace(held, orders=(order,)), next_round)
    with pytest.raises(UnavailableError, match="older"):
        check_succession(held, early.finalization)
    with pytest.raises(ForkError):
        check_succession(
            replace(held, orders=(Signed(Order(1, ReplaceReplicaKey(0, bytes(32))), b""),)), held
        )
    for changes in [
        {"as_of": later_link, "advisories": ()},
        {"as_of": later_link, "round_number": held.round_number - 1},
        {"as_of": replace(held.as_of, chain_digest=bytes(32))},
        {"contribution_root": bytes(32)},
        {"checkpoint": late.run.manifest.initial_checkpoint},
    ]:
        with pytest.raises(ForkError):
            check_succession(held, replace(held, **changes))


@pytest.mark.parametrize(
    "changes", [{"as_of": ChainLink(10**6, bytes(32))}, {"contribution_root": bytes(32)}]
)
def test_current_ledger_that_contradicts_the_file_is_a_fork(finished_run, late, changes):
    finalization = replace(late.finalization, **changes)
    known = VerifiedCertificate(late.run, replace(late.certificate, finalization=finalization))
    with pytest.raises(ForkError):
        finished_run.query_cluster(refresh_known, known)


def test_minority_cannot_attest_its_cached_certificate():
    cluster = create_cluster(start_host_count=1, last_round=1)

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.is_run_complete)
        await asyncio.sleep(1)
        session = cluster.create_session("user")
        session.replica_names = ["replica-0"]
        known = await fetch_verified_certificate(session, cluster.run)
        await refresh_certificate(session, known)
        for name in ("replica-1", "replica-2"):
            cluster.kill_process(name)
        with pytest.raises(UnavailableError, match="no majority of replicas signed"):
            await refresh_certificate(session, known)

    cluster.loop.run(play_scenario())


def test_old_replies_refute_no_conviction_and_prove_no_credit(finished_run):
    evidence = finished_run.query_cluster(fetch_conviction_evidence, EQUIVOCATOR)
    findings, keyed_run = (
        verify_evidence(evidence, finished_run.owner_key),
        finished_run.cluster.keyed_run,
    )

    def repeat_old_reply(endpoint, request, reply):
        if endpoint is GET_CONVICTION:
            raise NotFoundError("it is not convicted")
        if endpoint is not GET_CREDIT:
            return reply
        notice = replace(reply.notice.body, is_convicted=False, final_round=1)
        return replace(reply, notice=Cosigned(notice, cosign_statement(keyed_run, notice)))

    with pytest.raises(UnavailableError, match="its answer can be old"):
        finished_run.query_mirror(
            repeat_old_reply, lambda session, _: refresh_findings(session, findings)
        )
    with pytest.raises(UnavailableError, match="credit as of round 1"):
        finished_run.query_mirror(
            repeat_old_reply, findings_module.fetch_current_credit, EQUIVOCATOR
        )
