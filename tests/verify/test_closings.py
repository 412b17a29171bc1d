"""A closing statement stands in for the servers of a finished run."""

import dataclasses
from contextlib import contextmanager

import pytest
from msgspec.structs import asdict, replace

from roundledger.protocol.api.related_runs import (
    GET_CLOSINGS,
    SUBMIT_CLOSING,
    SUBMIT_VERDICTS,
    ClosingRequest,
    ReportRequest,
)
from roundledger.protocol.certificates import Cosignature
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.errors import ForkError, VerificationError
from roundledger.protocol.manifest import ParentLink, PolicyV2, Rederivation, sign_manifest
from roundledger.protocol.orders import Order, ReplaceReplicaKey, Withdraw
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.storage.closing_files import write_closing_file
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.ancestry import AncestorSources
from roundledger.verify.evidence.findings import refresh_from_successor, verify_file
from tests.client.scenarios import start_auditors, wait_for_completion
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.commands import run_command
from tests.support.related_runs import sign_closing, sign_report
from tests.support.runs import build_test_run, derive_key
from tests.verify.conftest import FAKE_ROUND, ROUND_COUNT, FinishedRun


@pytest.fixture
def close_run(finished_run):
    """Return a function that signs a statement whose only advisory is that of `fake_round`."""
    last = finished_run.query_cluster(fetch_verified_certificate).finalization

    def sign_statement(fake_round=FAKE_ROUND, finalization=last, **fields):
        (advisory,) = last.advisories
        advisory = replace(advisory, slot=replace(advisory.slot, round_number=fake_round))
        keyed_run = finished_run.cluster.keyed_run
        return sign_closing(keyed_run, finalization, advisories=(advisory,), **fields)

    return sign_statement


@contextmanager
def start_successor(finished_run, rederivation=None):
    """It continues round 2, and its parent does not answer. `rederivation` selects version 2."""
    parent = finished_run.query_cluster(fetch_verified_certificate, 2)
    policy = replace(parent.run.manifest.policy, start_host_count=1, last_round=1)
    if rederivation:
        policy = PolicyV2(**asdict(policy), rederivation=rederivation)
    link = ParentLink(parent.run.run_id, 2, parent.finalization.checkpoint.compute_digest(), 0)
    keyed_run = build_test_run(policy)
    run = sign_manifest(replace(keyed_run.run.manifest, parent=link), derive_key("owner"))
    cluster = SimulatedCluster(SimulatedLoop(0), dataclasses.replace(keyed_run, run=run))

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    cluster.loop.run_until_complete(play_scenario())
    yield FinishedRun(cluster, None, None)
    cluster.loop.close()


@pytest.fixture(scope="module")
def successor(finished_run):
    with start_successor(finished_run) as running:
        yield running


def select_with(closing, **fields):
    return Selection(ancestors=AncestorSources(closings=[closing]), **fields)


def serve_as_mirror(endpoint, request, reply):
    if endpoint.name in ("get_attestation", "get_ledger_notice"):
        raise NotFoundError("a mirror cannot sign")
    return reply


def test_fetch_from_a_mirror_needs_no_majority_with_the_statement(
    finished_run, close_run, tmp_path
):
    def fetch_round(name, closing, **fields):
        selection = select_with(closing, **fields)
        return finished_run.query_mirror(
            serve_as_mirror, fetch_checkpoint, tmp_path / name, selection
        )

    assert fetch_round("last", close_run(), allow_advisory=True).round_number == ROUND_COUNT
    assert fetch_round("clean", close_run(), round_number=2).checks_not_run == ()
    findings = verify_file(tmp_path / "clean", finished_run.owner_key)
    assert "newer_advisories" in findings.checks_run and not findings.has_advisory
    with pytest.raises(CheckpointRefusedError, match="round 1 holds a proved fake"):
        fetch_round("refused", close_run(fake_round=1), round_number=2)
    fetch_round("fake", close_run(fake_round=1), round_number=2, allow_advisory=True)
    assert "proved fake" in (tmp_path / "fake/README.md").read_text()
    assert verify_file(tmp_path / "fake", finished_run.owner_key).has_advisory


def test_statement_overrides_the_audit_counts_of_a_certificate(finished_run, close_run, tmp_path):
    first = finished_run.query_cluster(fetch_verified_certificate, 1).finalization
    first = replace(first, lineage_reexecuted_count=first.lineage_contribution_count)
    selection = select_with(
        close_run(finalization=first, fully_verified_round=0), fully_verified=True
    )
    with pytest.raises(CheckpointRefusedError, match="voided audits"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, selection)


def test_statement_of_another_signer_is_refused(finished_run, close_run, tmp_path):
    forged = derive_key("stranger").sign(finished_run.cluster.run.run_id, close_run().body)
    with pytest.raises(VerificationError, match="closing signature"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, select_with(forged))


def test_verify_takes_advisories_and_forks_from_the_statement(finished_run, close_run, tmp_path):
    model, closing_path = tmp_path / "model", tmp_path / "closing.bin"
    finished_run.query_cluster(fetch_checkpoint, model, Selection(2))
    first = finished_run.query_cluster(fetch_verified_certificate, 1).finalization
    options = "--owner-key", finished_run.owner_key.hex(), "--closing", closing_path
    for closing, exit_status in [
        (close_run(), 0),
        (close_run(fake_round=2), 3),
        (close_run(finalization=first), 4),
    ]:
        write_closing_file(closing_path, closing)
        assert run_command("verify", model, *options).returncode == exit_status


def replace_closing_keys(finished_run, closing, replica_indexes):
    """Return the statement that the owner signs after replacing those replicas' keys."""
    keyed_run, certificate = finished_run.cluster.keyed_run, closing.body.certificate
    run_id, keys, orders = keyed_run.run.run_id, list(keyed_run.replica_keys), []
    for number, index in enumerate(replica_indexes, 1):
        keys[index] = derive_key("new replica", index)
        order = Order(number, ReplaceReplicaKey(index, keys[index].public_key))
        orders.append(keyed_run.owner_key.sign(run_id, order))
    finalization = replace(certificate.finalization, orders=tuple(orders))
    cosignatures = tuple(
        Cosignature(index, key.sign(run_id, finalization).signature)
        for index, key in enumerate(keys)
    )
    certificate = replace(certificate, finalization=finalization, cosignatures=cosignatures)
    return keyed_run.owner_key.sign(run_id, replace(closing.body, certificate=certificate))


@pytest.mark.parametrize("replica_indexes", [(0,), (0, 1, 2)])
def test_fetch_refuses_servers_that_lack_a_replacement_of_the_statement(
    finished_run, close_run, tmp_path, replica_indexes
):
    closing = replace_closing_keys(finished_run, close_run(), replica_indexes)
    with pytest.raises(UnavailableError, match="replaced"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, select_with(closing, round_number=2))
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("round_number", "replica_indexes", "exit_status"),
    [(2, (0,), 0), (2, (0, 1, 2), 5), (ROUND_COUNT, (0, 1, 2), 3)],
)
def test_verify_accepts_no_round_that_only_replaced_keys_certify(
    finished_run, close_run, tmp_path, round_number, replica_indexes, exit_status
):
    model, closing_path = tmp_path / "model", tmp_path / "closing.bin"
    selection = Selection(round_number, allow_advisory=True)
    finished_run.query_cluster(fetch_checkpoint, model, selection)
    closing = replace_closing_keys(finished_run, close_run(), replica_indexes)
    write_closing_file(closing_path, closing)
    options = "--owner-key", finished_run.owner_key.hex(), "--closing", closing_path
    result = run_command("verify", model, *options)
    assert (result.returncode, "replaced" in result.stderr) == (exit_status, exit_status == 5)


def test_second_statement_removes_no_withdrawal_of_the_first(finished_run, close_run, tmp_path):
    model, closing_path = tmp_path / "model", tmp_path / "closing.bin"
    first = close_run(withdrawals=(Withdraw(2, 2, "reason", None, None),))
    sources = AncestorSources(closings=[close_run(), first])
    with pytest.raises(CheckpointRefusedError, match="Withdrawn"):
        finished_run.query_cluster(fetch_checkpoint, model, Selection(2, ancestors=sources))
    selection = select_with(first, round_number=2, allow_advisory=True)
    finished_run.query_cluster(fetch_checkpoint, model, selection)
    write_closing_file(closing_path, close_run())
    options = "--owner-key", finished_run.owner_key.hex(), "--closing", closing_path
    assert run_command("verify", model, *options).returncode == 3


def test_statement_of_an_ancestor_replaces_its_servers(
    successor, finished_run, close_run, tmp_path
):
    def fetch_latest(name, selection):
        return successor.query_cluster(fetch_checkpoint, tmp_path / name, selection)

    with pytest.raises(UnavailableError, match="--closing"):
        fetch_latest("refused", Selection())
    assert fetch_latest("clean", select_with(close_run())).checks_not_run == ()
    findings = verify_file(tmp_path / "clean", successor.owner_key)
    assert findings.ancestry.unchecked is None and not findings.has_advisory
    selection = select_with(close_run(fake_round=2))
    with pytest.raises(CheckpointRefusedError, match=r"ancestor run .* has an advisory"):
        fetch_latest("refused", selection)
    fetch_latest("fake", dataclasses.replace(selection, allow_advisory=True))
    assert verify_file(tmp_path / "fake", successor.owner_key).has_advisory
    first = finished_run.query_cluster(fetch_verified_certificate, 1).finalization
    with pytest.raises(ForkError):
        fetch_latest("refused", select_with(close_run(finalization=first)))


def test_url_that_now_serves_the_successor_supplies_the_statement(
    successor, finished_run, close_run, tmp_path
):
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(2))
    findings, closing = verify_file(tmp_path, finished_run.owner_key), close_run(fake_round=2)

    def refresh(session, run):
        return refresh_from_successor(session, run, findings)

    def add_closing(endpoint, request, reply):
        return replace(reply, closings=(closing,)) if endpoint is GET_CLOSINGS else reply

    with pytest.raises(UnavailableError, match="no closing statement"):
        successor.query_cluster(refresh)
    assert successor.query_mirror(add_closing, refresh).has_advisory


def test_successor_supplies_the_statement_of_an_earlier_ancestor(successor, close_run, tmp_path):
    """The run in the middle was restored, and its retired parent has no servers."""
    successor.query_cluster(fetch_checkpoint, tmp_path, Selection(skip_ancestors=True))
    findings = verify_file(tmp_path, successor.owner_key)
    own = sign_closing(successor.cluster.keyed_run, findings.certificate.finalization)

    def add_closings(endpoint, request, reply):
        return replace(reply, closings=(own, close_run())) if endpoint is GET_CLOSINGS else reply

    assert findings.ancestry.unchecked
    current = successor.query_mirror(add_closings, refresh_from_successor, findings)
    assert current.ancestry.unchecked is None


def test_verify_refuses_the_statement_of_another_run(successor, finished_run, tmp_path):
    model, closing_path = tmp_path / "model", tmp_path / "closing.bin"
    finished_run.query_cluster(fetch_checkpoint, model, Selection(2))
    last = successor.query_cluster(fetch_verified_certificate).finalization
    write_closing_file(closing_path, sign_closing(successor.cluster.keyed_run, last))
    options = "--owner-key", finished_run.owner_key.hex(), "--closing", closing_path
    result = run_command("verify", model, *options)
    assert result.returncode == 1 and "does not apply" in result.stderr


def test_replay_reads_the_statement_of_its_checkpoint(finished_run, close_run, tmp_path):
    selection = select_with(close_run(fake_round=1), round_number=2, allow_advisory=True)
    finished_run.query_cluster(fetch_checkpoint, tmp_path, selection)
    arguments = "replay", finished_run.early_export, "--threads", 1
    assert run_command(*arguments, "--checkpoint", tmp_path).returncode == 3


def test_fetch_of_a_restored_run_needs_its_successor(finished_run, close_run, tmp_path):
    selection = select_with(close_run(reason=ClosingReason.RESTORED), round_number=2)
    with pytest.raises(UnavailableError, match="the run was restored"):
        finished_run.query_cluster(fetch_checkpoint, tmp_path, selection)
    selection = dataclasses.replace(selection, skip_freshness=True)
    fetched = finished_run.query_cluster(fetch_checkpoint, tmp_path, selection)
    assert fetched.checks_not_run == ("newer_advisories",)


def test_successor_shows_a_lost_withdrawal_of_an_earlier_round(finished_run, tmp_path):
    keyed_run, findings = finished_run.cluster.keyed_run, {}
    for number in (1, 2):
        finished_run.query_cluster(fetch_checkpoint, tmp_path / str(number), Selection(number))
        findings[number] = verify_file(tmp_path / str(number), finished_run.owner_key)
    last = findings[2].certificate.finalization
    closing = sign_closing(keyed_run, last, reason=ClosingReason.RESTORED)
    report = sign_report(keyed_run, withdrawals=(Withdraw(1, 1, "reason", None, None),))

    async def check_rounds(session, run):
        await session.call_replica(SUBMIT_CLOSING, ClosingRequest(closing))
        assert not (await refresh_from_successor(session, run, findings[1])).has_advisory
        await session.call_replica(SUBMIT_VERDICTS, ReportRequest(report))
        assert (await refresh_from_successor(session, run, findings[1])).has_advisory
        assert not (await refresh_from_successor(session, run, findings[2])).has_advisory
        (status,) = (await fetch_verified_certificate(session, run)).finalization.ancestors
        assert not status.withdrawals

    with start_successor(finished_run, Rederivation.SELECTIVE) as running:
        running.query_cluster(check_rounds)
