"""Online checks notice an old reply, a fork at any index, and keys that were replaced."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.attestations import GET_CREDIT, GET_LEDGER_NOTICE
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.reads import GET_CERTIFICATE
from roundledger.protocol.certificates import Cosignature, Cosigned
from roundledger.protocol.errors import ForkError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
from roundledger.verify.downloads import fetch_verified_certificate, refresh_certificate
from roundledger.verify.evidence.certificates import verify_certificate
from roundledger.verify.evidence.findings import (
    fetch_current_credit,
    refresh_findings,
    verify_evidence,
)
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export
from tests.client.scenarios import create_cluster, start_auditors
from tests.support.related_runs import cosign_statement
from tests.support.runs import derive_key
from tests.verify.conftest import LATE_CHEATER, ROUND_COUNT


def sign_again(keyed_run, certificate, **changes):
    """Return the changed certificate, signed by the replica keys of the manifest."""
    finalization = replace(certificate.finalization, **changes)
    cosignatures = tuple(
        Cosignature(index, key.sign(keyed_run.run.run_id, finalization).signature)
        for index, key in enumerate(keyed_run.replica_keys)
    )
    certificate = replace(certificate, finalization=finalization, cosignatures=cosignatures)
    return verify_certificate(certificate, keyed_run.run.manifest.owner_key)


@pytest.mark.parametrize("can_sign", [True, False])
def test_old_reply_is_not_taken_for_the_latest_round(finished_run, tmp_path, can_sign):
    old = finished_run.query_cluster(fetch_verified_certificate, 1).certificate

    def repeat_certificate(endpoint, request, reply):
        if endpoint.name == "get_ledger_notice" and not can_sign:
            raise NotFoundError("a mirror")
        return replace(reply, certificate=old) if endpoint is GET_CERTIFICATE else reply

    if not can_sign:
        with pytest.raises(UnavailableError, match="--skip-freshness"):
            finished_run.query_mirror(repeat_certificate, fetch_checkpoint, tmp_path, Selection())
    selection = Selection(allow_advisory=True, skip_freshness=not can_sign)
    fetched = finished_run.query_mirror(repeat_certificate, fetch_checkpoint, tmp_path, selection)
    exported = finished_run.query_mirror(repeat_certificate, export_run, tmp_path / "export")
    expected = (ROUND_COUNT, ()) if can_sign else (1, ("latest_round",))
    assert (fetched.round_number, fetched.checks_not_run) == expected
    assert (exported.finalization.round_number, exported.list_unanswered_checks()) == expected


@pytest.mark.parametrize("round_number", [ROUND_COUNT, ROUND_COUNT + 9])
def test_shorter_ledger_is_a_fork(finished_run, export_copy, round_number):
    directory = open_export(export_copy, None)
    changes = {"as_of": ChainLink(10**6, bytes(32)), "round_number": round_number}
    held = sign_again(
        finished_run.cluster.keyed_run, directory.read_certificate().certificate, **changes
    )
    write_proof_file(directory.certificate_path, CertificateEvidence(held.certificate))

    async def export_with_timeout(session, run):
        session.retry_timeout_ms = 15_000
        await export_run(session, run, export_copy)

    for query in (export_with_timeout, lambda session, _: refresh_certificate(session, held)):
        with pytest.raises(ForkError, match="lacks the certified log_index"):
            finished_run.query_cluster(query)


def test_fork_that_differs_only_in_other_entries_is_found(finished_run, tmp_path):
    root = shutil.copytree(finished_run.early_export, tmp_path / "export")
    early = open_export(root, None).read_certificate()
    as_of = replace(early.finalization.as_of, chain_digest=bytes(32))
    fork = sign_again(finished_run.cluster.keyed_run, early.certificate, as_of=as_of)
    finished_run.query_cluster(lambda session, _: refresh_certificate(session, early))
    with pytest.raises(ForkError, match="differs up to"):
        finished_run.query_cluster(lambda session, _: refresh_certificate(session, fork))


@pytest.mark.parametrize("fault", ["absent", "replayed"])
def test_online_check_fails_without_a_current_notice(finished_run, fault):
    early, replies = open_export(finished_run.early_export, None).read_certificate(), {}
    offline = verify_evidence(CertificateEvidence(early.certificate), finished_run.owner_key)

    def edit_reply(endpoint, request, reply):
        if endpoint.name != "get_ledger_notice":
            return reply
        if fault == "absent":
            raise NotFoundError("a mirror has no such route")
        return replies.setdefault(endpoint, reply)

    def refresh(session, _):
        return refresh_findings(session, offline)

    online = finished_run.query_cluster(refresh)
    assert online.has_advisory and {"ledger", "replica_keys"} <= set(online.checks_run)
    with pytest.raises(UnavailableError, match="position of its ledger"):
        for _ in range(2):
            finished_run.query_mirror(edit_reply, refresh)


async def replace_key(cluster, session, index):
    order = Order(index + 1, ReplaceReplicaKey(index, derive_key(f"new {index}").public_key))
    signed = derive_key("owner").sign(cluster.run.run_id, order)
    await session.call_replica(SUBMIT_ORDER, OrderRequest(signed))


def test_certificate_of_replaced_keys_is_refused_online():
    cluster = create_cluster(replica_count=5, start_host_count=1, last_round=3)
    keyed_run = cluster.keyed_run

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        session = cluster.create_session("user")
        await cluster.wait_for_state(lambda state: state.final_round)
        await asyncio.sleep(0.1)
        first = await fetch_verified_certificate(session, cluster.run, 1)
        await replace_key(cluster, session, 0)
        await cluster.wait_for_state(lambda state: state.is_run_complete)
        await asyncio.sleep(1)
        last = await fetch_verified_certificate(session, cluster.run)
        await replace_key(cluster, session, 1)
        for genuine in (first, last):
            assert len((await refresh_certificate(session, genuine)).finalization.orders) == 2
        for changes in ({}, {"as_of": first.finalization.as_of}):
            forged = sign_again(keyed_run, last.certificate, orders=(), **changes)
            evidence = CertificateEvidence(forged.certificate)
            with pytest.raises(ForkError):
                await refresh_certificate(session, forged)
            findings = verify_evidence(evidence, cluster.run.manifest.owner_key)
            assert "replica_keys" in findings.checks_not_run
        backdated = sign_again(keyed_run, first.certificate, lineage_contribution_count=777)
        with pytest.raises(ForkError, match="two sizes"):
            await refresh_certificate(session, backdated)

    cluster.loop.run(play_scenario())


def test_old_credit_notice_hides_no_conviction_since_the_last_final_round(finished_run):
    keyed_run = finished_run.cluster.keyed_run

    def repeat_old_notice(endpoint, request, reply):
        if endpoint is not GET_CREDIT:
            return reply
        notice = replace(reply.notice.body, is_convicted=False)
        return replace(reply, notice=Cosigned(notice, cosign_statement(keyed_run, notice)))

    with pytest.raises(UnavailableError):
        finished_run.query_mirror(repeat_old_notice, fetch_current_credit, LATE_CHEATER)
    assert finished_run.query_cluster(fetch_current_credit, LATE_CHEATER).notice.body.is_convicted


def test_notice_without_the_participant_confirms_no_credit(finished_run):
    async def fetch_credit(session, run):
        transport = session.transport

        def call_node(node_name, endpoint, request, timeout_ms):
            if endpoint is GET_LEDGER_NOTICE:
                request = replace(request, participant_index=None)
            return transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)

        session.transport = SimpleNamespace(call=call_node)
        return await fetch_current_credit(session, run, LATE_CHEATER)

    with pytest.raises(UnavailableError, match="did not confirm"):
        finished_run.query_cluster(fetch_credit)
