"""Every report is about one round of one run, and shows each advisory that its command knows."""

import asyncio
import dataclasses
import json
from functools import partial
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.losses import RoundLoss, describe_loss
from roundledger.protocol.manifest import ParentLink, sign_manifest
from roundledger.protocol.signatures import SigningKey
from roundledger.verify.checkpoints import fetch as fetch_module
from roundledger.verify.checkpoints.checkpoint_directory import verify_companion_files
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.checkpoints.model_card import format_model_card
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.evidence.proof_files import EquivocationEvidence, write_proof_file
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import start_auditors, wait_for_completion
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.commands import run_command
from tests.support.runs import build_test_run, derive_key
from tests.verify.conftest import FAKE_ROUND, HONEST_HOST, LATE_CHEATER, FinishedRun


@pytest.fixture
def run_online(finished_run, monkeypatch):
    """Run a command whose server is the simulated cluster."""
    for name in ("exports", "proofs"):
        query_run = lambda url, key, query: finished_run.query_cluster(query)  # noqa: E731
        monkeypatch.setattr(f"roundledger.cli.{name}.query_run", query_run)
    return lambda *arguments: run_command(*arguments, "--owner-key", finished_run.owner_key.hex())


@pytest.mark.parametrize(("round_number", "exit_status"), [(FAKE_ROUND - 1, 0), (FAKE_ROUND, 3)])
def test_export_and_proof_show_an_advisory(run_online, tmp_path, round_number, exit_status):
    for arguments in (
        ("export", tmp_path / "export", "--url", "url"),
        ("proof", "url", "--participant", LATE_CHEATER, "--output", tmp_path / "proof"),
    ):
        result = run_online(*arguments, "--round", round_number)
        assert (result.returncode, "proved fake" in result.stdout) == (
            exit_status,
            exit_status == 3,
        )


@pytest.mark.parametrize("victim_index", [HONEST_HOST, LATE_CHEATER])
def test_offence_of_a_second_key_on_a_used_invite_is_invalid_online(
    finished_run, run_online, tmp_path, victim_index
):
    run, key = finished_run.cluster.run, derive_key("forger")
    invitation = finished_run.cluster.build_invitation(victim_index)
    enrollment = build_enrollment(
        run, invitation.invite, SigningKey(invitation.invite_key_seed), key
    )
    header = Header(Slot(1, bytes(32), victim_index), victim_index, bytes(32), bytes(32))
    headers = header, replace(header, update_digest=bytes(range(32)))
    proof = EquivocationProof(*(key.sign(run.run_id, item) for item in headers))
    write_proof_file(
        tmp_path / "proof", EquivocationEvidence(run.signed_manifest, enrollment, proof)
    )
    assert run_online("verify", tmp_path / "proof").returncode == 0
    assert run_online("verify", tmp_path / "proof", "--url", "url").returncode == 1


def test_proof_refuses_an_index_that_no_file_can_hold(run_online, tmp_path):
    options = "--absent", "--round", 1, "--output", tmp_path / "proof"
    assert run_online("proof", "url", "--participant", 2**53 + 1, *options).returncode == 2


def test_replay_shows_the_advisory_of_a_newer_checkpoint(finished_run, tmp_path):
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(allow_advisory=True))
    result = run_command("replay", finished_run.early_export, "--checkpoint", tmp_path)
    assert result.returncode == 3 and "proved fake" in result.stdout


def test_replay_reports_the_certified_round_throughout(finished_run, tmp_path):
    certified = finished_run.query_cluster(partial(export_run, round_number=2), tmp_path)
    report, expected = replay_export(tmp_path), certified.finalization
    assert (report.final_rounds, report.unaudited_count) == (2, expected.unaudited_count)
    assert report.final_checkpoint_digest == expected.checkpoint.compute_digest()


@pytest.fixture(scope="module")
def successor(finished_run, tmp_path_factory):
    """Yield a run that continues the round with the advisory, and that round's certificate."""
    parent = finished_run.query_cluster(fetch_verified_certificate, FAKE_ROUND)
    digest = parent.finalization.checkpoint.compute_digest()
    policy = replace(parent.run.manifest.policy, start_host_count=1, last_round=1)
    keyed_run = build_test_run(policy)
    link = ParentLink(parent.run.run_id, FAKE_ROUND, digest, unaudited_count=0)
    run = sign_manifest(replace(keyed_run.run.manifest, parent=link), derive_key("owner"))
    cluster = SimulatedCluster(SimulatedLoop(0), dataclasses.replace(keyed_run, run=run))

    async def play_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    cluster.loop.run_until_complete(play_scenario())
    yield FinishedRun(cluster, None, None), parent
    cluster.loop.close()


def answer_for_ancestors(monkeypatch, *certificates):
    async def fetch_parent(link, *_):
        return next((item for item in certificates if item.run.run_id == link.run_id), None)

    monkeypatch.setattr("roundledger.verify.evidence.ancestry._fetch_parent", fetch_parent)


@pytest.mark.parametrize(
    ("selection", "expected"),
    [(Selection(), "has an advisory"), (Selection(fully_verified=True), "nobody re-executed")],
)
def test_fetch_refuses_an_advisory_of_the_parent(
    successor, tmp_path, monkeypatch, selection, expected
):
    child, parent = successor
    answer_for_ancestors(monkeypatch, parent)
    with pytest.raises(CheckpointRefusedError, match=expected):
        child.query_cluster(fetch_checkpoint, tmp_path, selection)


def test_live_grandparent_is_asked_beyond_a_silent_parent(finished_run, successor, monkeypatch):
    child, grandparent = successor
    parent = child.query_cluster(fetch_verified_certificate)
    link = ParentLink(parent.run.run_id, 1, parent.finalization.checkpoint.compute_digest(), 0)
    manifest = replace(parent.run.manifest, parent=link)
    answer_for_ancestors(monkeypatch, grandparent)
    ancestry = asyncio.run(fetch_ancestry(manifest, AncestorSources(), Ancestry((parent,))))
    assert (ancestry.has_advisory, ancestry.unchecked) == (True, link)


def test_files_of_a_successor_keep_the_advisory_of_its_parent(successor, tmp_path, monkeypatch):
    child, parent = successor
    checkpoint, export = tmp_path / "checkpoint", tmp_path / "export"
    answer_for_ancestors(monkeypatch, parent)
    child.query_cluster(fetch_checkpoint, checkpoint, Selection(allow_advisory=True))
    child.query_cluster(export_run, export)
    answer_for_ancestors(monkeypatch)
    child.query_cluster(export_run, export)
    assert "proved fake" in (checkpoint / "README.md").read_text()
    key = "--owner-key", child.owner_key.hex()
    for arguments in (("verify", checkpoint), ("replay", export)):
        result = run_command(*arguments, *key)
        assert result.returncode == 3 and "proved fake" in result.stdout
        report = json.loads(run_command(*arguments, *key, "--json").stdout)
        assert report["ancestors"][parent.run.run_id.hex()]["advisories"]


def test_replay_names_an_ancestor_that_did_not_answer(successor, tmp_path):
    child, parent = successor
    child.query_cluster(export_run, tmp_path)
    expected = f"does not account for ancestor run {parent.run.run_id.hex()}"
    assert expected in run_command("replay", tmp_path).stdout


def test_stored_certificate_must_be_that_of_the_parent(
    finished_run, successor, tmp_path, monkeypatch
):
    earlier = finished_run.query_cluster(fetch_verified_certificate, FAKE_ROUND - 1)
    monkeypatch.setattr(
        fetch_module, "fetch_ancestry", AsyncMock(return_value=Ancestry((earlier,)))
    )
    successor[0].query_cluster(fetch_checkpoint, tmp_path, Selection())
    with pytest.raises(VerificationError, match="is not the next ancestor"):
        load_checkpoint(tmp_path, None)


@pytest.mark.parametrize(("best_round", "is_diverged"), [(1, True), (3, False)])
def test_only_an_earlier_better_loss_suggests_divergence(best_round, is_diverged):
    assert ("diverged" in describe_loss(RoundLoss(2, 200), RoundLoss(best_round, 1))) == is_diverged


@pytest.fixture
def loaded(finished_run, tmp_path):
    finished_run.query_cluster(fetch_checkpoint, tmp_path, Selection(1))
    return load_checkpoint(tmp_path, None)


def test_card_that_release_0_2_0_wrote_of_an_early_round_verifies(loaded, tmp_path):
    attestation = loaded.certificate.attestation
    body = replace(
        attestation.body, loss=RoundLoss(1, 9_000_000), best_loss=RoundLoss(2, 1_000_000)
    )
    certificate = dataclasses.replace(
        loaded.certificate, attestation=replace(attestation, body=body)
    )
    loaded = dataclasses.replace(loaded, certificate=certificate)
    card = format_model_card(loaded)
    released = card.replace("in round 2.", "in round 2; training may have diverged.")
    assert released != card
    for text in (card, released):
        (tmp_path / "README.md").write_text(text)
        verify_companion_files(tmp_path, loaded)


def test_card_verifies_whichever_characters_its_python_escaped(loaded, tmp_path):
    """U+1FA77 is printable from Python 3.12 on."""
    run = sign_manifest(replace(loaded.run.manifest, name="\U0001fa77"), derive_key("owner"))
    loaded = dataclasses.replace(loaded, run=run)
    card = format_model_card(loaded).replace("\U0001fa77", r"\ud83e\ude77")
    for text in (card, card.replace(r"\ud83e\ude77", "\U0001fa77")):
        (tmp_path / "README.md").write_text(text, encoding="utf-8")
        verify_companion_files(tmp_path, loaded)


def restore_ancestor(parent, is_shorter):
    """Return the certificate that its cluster signs after the restore of an old backup."""
    old = parent.finalization
    if is_shorter:
        new = replace(old, as_of=replace(old.as_of, log_index=old.as_of.log_index - 1))
    else:
        new = replace(old, checkpoint=parent.run.manifest.initial_checkpoint)
    return dataclasses.replace(parent, certificate=replace(parent.certificate, finalization=new))


@pytest.mark.parametrize("is_shorter", [False, True])
def test_forked_ancestor_is_reported_after_the_files_are_complete(
    successor, tmp_path, monkeypatch, is_shorter
):
    child, parent = successor
    for name in ("checkpoints", "exports"):
        monkeypatch.setattr(
            f"roundledger.cli.{name}.query_run", lambda url, key, query: child.query_cluster(query)
        )
    key = "--owner-key", child.owner_key.hex()
    export = ("export", tmp_path / "export", "--url", "http://127.0.0.1:1", *key)
    answer_for_ancestors(monkeypatch, parent)
    assert run_command(*export).returncode == 3
    (tmp_path / "export" / "dataset.bin").unlink()
    answer_for_ancestors(monkeypatch, restore_ancestor(parent, is_shorter))
    result = run_command(*export)
    assert result.returncode == 4 and f"ancestor run {parent.run.run_id.hex()}" in result.stderr
    assert replay_export(tmp_path / "export").ancestry.certificates == (parent,)
    if not is_shorter:
        fetch = ("fetch", export[3], *key, "--output", tmp_path / "checkpoint")
        assert run_command(*fetch).returncode == 4 and not fetch[-1].exists()
        assert run_command(*fetch, "--allow-advisory").returncode == 4
        assert run_command("verify", fetch[-1], *key).returncode == 0
