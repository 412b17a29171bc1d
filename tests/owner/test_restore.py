"""`backup` and `restore`, on real nodes. See journal/restore-as-successor.md."""

import random
import shutil
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.history import select_round
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.takedown.excluded_data import fetch_excluded_data
from roundledger.protocol.certificates import CertificateEvidence, Cosignature
from roundledger.protocol.closing import ClosingReason, verify_closing
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.manifest import compute_run_id
from roundledger.protocol.orders import ExcludeData, Pause
from roundledger.protocol.takedowns import ChunkRange
from roundledger.server.config import NodeDirectory
from roundledger.storage.closing_files import PARENT_CLOSING_NAME, read_closing_file
from roundledger.training.dataset import WholeDataset
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from roundledger.verify.checkpoints.checkpoint_source import read_source, write_source
from roundledger.verify.evidence.proof_files import read_proof_file, write_proof_file
from tests.audits.test_revision import build_final_slot, build_finalization
from tests.ledger.test_related_runs import AUDITOR, RunScript
from tests.support.commands import (
    list_orders,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports

TEXT = random.Random(0).randbytes(20_000).hex()
DOCUMENT = TEXT[9000:9100]


def create_synthetic_run(path, **cluster_settings):
    (text_path := path.with_suffix(".txt")).write_text(TEXT)
    training = TrainingSettings(
        "synthetic", str(text_path), program_settings={"parameter_count": 64}
    )
    rounds = RoundSettings(round_seconds=0.3, window_seconds=0.1, audit_timeout_seconds=30)
    cluster = ClusterSettings(replica_count=1, beacon_length=4096, **cluster_settings)
    return create_run(path, RunSettings(training=training, rounds=rounds, cluster=cluster))


def pause_after_round(path, round_number):
    """Return the last round, once it is final."""
    wait_for_status(path, lambda status: status["final_round"] >= round_number)
    run_json("pause", path)
    return wait_for_status(path, lambda status: not status["non_final_round_count"])["final_round"]


@pytest.fixture(scope="module")
def lost_files(tmp_path_factory):
    """A run whose backup lacks later rounds, an enrollment, a revocation and takedowns."""
    root = tmp_path_factory.mktemp("lost")
    create_synthetic_run(path := root / "run")
    with start_cluster(path), start_volunteer(path, "first"):
        backup_round = pause_after_round(path, 2)
        run_json("resume", path, "--output", root / "lost.order")
        run_json("backup", path, root / "backup")
        run_json("resume", path)
        with start_volunteer(path, "second"):
            wait_for_status(path, lambda status: status["host_count"] == 2)
        run_json("revoke", path, 0)
        run_json("data", "exclude", path, "--bytes", "9000-9099")
        run_json("withdraw", path, 1, "--reason", "bad rate")
        with start_volunteer(path, "third"):
            last_round = pause_after_round(path, run_json("status", path)["head_round"] + 3)
        run_json("resume", path)
        url, *key = list_reader_options(path)
        run_json("fetch", url, *key, "--round", last_round, "--output", root / "checkpoint")
        run_json("export", root / "export", "--url", url, *key, "--round", last_round)
    shutil.copytree(path / "nodes/replica-0/keys", root / "replica/keys")
    shutil.rmtree(path / "nodes")
    return root, backup_round, last_round


@pytest.fixture
def lost(lost_files, tmp_path):
    root = shutil.copytree(lost_files[0], tmp_path / "lost")
    paths = {name: root / name for name in ("run", "backup", "checkpoint", "export")}
    rounds = {"backup_round": lost_files[1], "last_round": lost_files[2]}
    return SimpleNamespace(root=root, new=tmp_path / "new", **paths, **rounds)


def read_closing(lost):
    closing, run = read_closing_file(lost.new / PARENT_CLOSING_NAME), Owner(lost.run).run
    verify_closing(closing, run.run_id, run.manifest.owner_key)
    return closing.body


def read_inherited_indexes(path):
    return list(RunDirectory(path).get_node_directory("replica-0").read_inherited_invites())


def test_backup_alone_continues_its_round_with_the_optimizer_state(lost):
    report = run_json("restore", lost.backup, lost.new)
    closing, manifest = read_closing(lost), Owner(lost.new).run.manifest
    assert (closing.reason, closing.successor_run_id.hex()) == (
        ClosingReason.RESTORED,
        report["run_id"],
    )
    assert closing.final_round == manifest.parent.round_number == lost.backup_round
    assert closing.fully_verified_round == lost.backup_round
    assert manifest.initial_checkpoint == closing.certificate.finalization.checkpoint
    assert report["node_urls"] == RunDirectory(lost.run).read_urls().urls
    assert read_inherited_indexes(lost.new) == [0]
    run_json("plan", lost.new)


def test_export_supplies_the_later_rounds_participants_and_takedowns(lost):
    run_json("restore", lost.backup, lost.new, "--from", lost.export)
    closing, manifest = read_closing(lost), Owner(lost.new).run.manifest
    assert manifest.parent.round_number == lost.last_round
    assert manifest.initial_checkpoint == load_checkpoint(lost.checkpoint, None).checkpoint
    assert [item.reason for item in closing.withdrawals] == ["bad rate"]
    assert read_inherited_indexes(lost.new) == [1, 2]
    assert not has_document(lost.new)


def test_checkpoint_supplies_its_weights_and_the_schedule_continues(lost):
    run_json("restore", lost.backup, lost.new, "--from", lost.checkpoint)
    manifest, fetched = Owner(lost.new).run.manifest, load_checkpoint(lost.checkpoint, None)
    assert manifest.initial_checkpoint.stripe_weights == fetched.checkpoint.stripe_weights
    assert manifest.parent.round_number == manifest.initial_step_count == lost.last_round


def has_document(path):
    return DOCUMENT.encode() in (path / "nodes/aggregator-0/dataset.txt").read_bytes()


def test_exclusion_that_only_a_checkpoint_shows_is_erased(lost):
    run_json("restore", lost.backup, lost.new, "--from", lost.checkpoint)
    assert not has_document(lost.new)


def test_exclusion_that_a_checkpoint_only_counts_refuses_the_restore(lost):
    write_source(lost.checkpoint, replace(read_source(lost.checkpoint), exclusion_orders=()))
    arguments = "restore", lost.backup, lost.new, "--from", lost.checkpoint
    assert "counts 1 exclusion orders that no source holds" in run_command(*arguments).stderr
    assert not (lost.new / "manifest.bin").exists()
    run_json("data", "exclude", lost.backup, "--bytes", "9000-9099", "--output", lost.root / "x")
    assert "starts paused" in run_command(*arguments, "--skip-exclusions").stderr
    assert not has_document(lost.new)


def test_exclusion_in_a_checkpoint_needs_the_signature_of_the_owner(lost):
    (order,) = (source := read_source(lost.checkpoint)).exclusion_orders
    action = replace(order.body.action, ranges=(ChunkRange(0, 3),))
    forged = replace(order, body=replace(order.body, action=action))
    write_source(lost.checkpoint, replace(source, exclusion_orders=(forged,)))
    assert "signature" in run_failing("restore", lost.backup, lost.new, "--from", lost.checkpoint)


def test_certified_rounds_are_given_up_only_on_request(lost):
    arguments = "restore", lost.backup, lost.new, "--from", lost.checkpoint / "certificate.proof"
    result = run_command(*arguments)
    assert result.returncode == 1 and f"--round {lost.backup_round} to give up" in result.stderr
    run_json(*arguments, "--round", lost.backup_round)
    assert read_closing(lost).final_round == lost.last_round
    assert Owner(lost.new).run.manifest.parent.round_number == lost.backup_round


def test_open_challenge_of_a_final_round_needs_the_round_option():
    script = RunScript()
    fake = script.finalize_round(fakes=[0])
    certificate = SimpleNamespace(finalization=build_finalization(script))
    history = SimpleNamespace(state=script.state, certificate=certificate, is_handed_over=False)
    assert select_round(history) == 1
    script.apply(script.build_challenge(AUDITOR, fake, final_slot=build_final_slot(script, fake)))
    with pytest.raises(ConfigurationError, match=rf"round 1 is open.*\[0, {AUDITOR}\]"):
        select_round(history)


def test_successor_refuses_lost_orders_and_keeps_the_exclusions_of_owner_directory(lost):
    run_json("restore", lost.run, lost.new, "--from", lost.backup)
    assert not has_document(lost.new)
    with start_cluster(lost.new):
        assert "signature is not valid" in run_failing("submit", lost.new, lost.root / "lost.order")
        with start_volunteer(lost.new, "fourth"):
            wait_for_status(lost.new, lambda status: status["host_count"])
            *inherited, exclusion, pause = (order.body.action for order in list_orders(lost.new))
            assert set(map(type, inherited)) == {Inherit}
            assert isinstance(exclusion, ExcludeData) and exclusion.ranges == (ChunkRange(2, 3),)
            assert pause == Pause()
            run_json("resume", lost.new)
            wait_for_status(lost.new, lambda status: status["final_round"])
        (neighbour_path := lost.root / "neighbour").write_text(TEXT[12_000:13_000])
        listed = run_json("data", "rounds", lost.new, "--document", neighbour_path)["chunks"]
        assert listed == [{"start": 2, "stop": 4}]
        run = Owner(lost.new).run
        excluded = query_cluster(
            RunDirectory(lost.new), lambda session: fetch_excluded_data(session, run.manifest)
        )
        excluded.check_dataset(
            WholeDataset((lost.new / "nodes/aggregator-0/dataset.txt").read_bytes())
        )
        with pytest.raises(ConfigurationError, match="has excluded data"):  # As `init --from` asks.
            excluded.check_dataset(WholeDataset(f"new{TEXT}".encode()))
        result = run_command("hand-over", lost.new, lost.root / "third-run")
        assert result.returncode == 1 and "has excluded data" in result.stderr


def test_second_restore_still_serves_the_first_closing_statement(lost):
    first_checkpoint, third = lost.checkpoint, lost.root / "third-run"
    run_json("restore", lost.backup, lost.new, "--from", lost.export)
    with start_cluster(lost.new), start_volunteer(lost.new, "fourth"):
        run_json("resume", lost.new)
        wait_for_status(lost.new, lambda status: status["final_round"])
        run_json("backup", lost.new, lost.root / "second-backup")
    shutil.rmtree(lost.new)
    run_json("restore", lost.root / "second-backup", third)
    with start_cluster(third), start_volunteer(third, "fifth"):
        wait_for_status(third, lambda status: status["final_round"] >= 2)
        url, *key = list_reader_options(third)
        result = run_command("verify", first_checkpoint, "--url", url, *key)
    assert "closed this run (restored)" in result.stdout, result.stderr


def test_damaged_source_is_skipped_or_named(lost):
    next(lost.export.glob("updates/*.bin")).write_bytes(b"")
    result = run_command("restore", lost.backup, lost.new, "--from", lost.export)
    assert result.returncode == 1 and f"Skipped round {lost.last_round}" in result.stderr
    next(lost.backup.glob("history/checkpoints/*/weights-0000.bin")).write_bytes(b"")
    result = run_command("restore", lost.backup, lost.new)
    assert result.returncode == 1 and "no source has the weights" in result.stderr
    assert not (lost.new / "manifest.bin").exists()


def write_forged_certificate(path, certificate, key, **fields):
    finalization = replace(certificate.finalization, **fields)
    run_id = compute_run_id(certificate.manifest.body)
    cosignatures = (Cosignature(0, key.sign(run_id, finalization).signature),)
    forged = replace(certificate, finalization=finalization, cosignatures=cosignatures)
    write_proof_file(path, CertificateEvidence(forged))


def test_sources_of_two_histories_are_a_fork(lost):
    (key,) = NodeDirectory(lost.root / "replica").read_replica_keys()
    certificate = read_proof_file(lost.checkpoint / "certificate.proof").certificate
    write_forged_certificate(lost.root / "forged", certificate, key, round_number=1)
    result = run_command("restore", lost.backup, lost.new, "--from", lost.root / "forged")
    assert result.returncode == 4 and "two checkpoints of the final round 1" in result.stderr


def test_certificate_of_replaced_keys_closes_no_run(tmp_path):
    path, backup = tmp_path / "run", tmp_path / "backup"
    replica = create_synthetic_run(path).directory.get_node_directory("replica-0")
    (old_key,) = replica.read_replica_keys()
    run_json("amend", "keys", path, "replica-0", "--output", tmp_path / "keys.order")
    with start_cluster(path), start_volunteer(path, "host"):
        run_json("submit", path, tmp_path / "keys.order")
        wait_for_status(path, lambda status: status["final_round"])
        run_json("backup", path, backup)
    certificate = read_proof_file(backup / "history/certificate.proof").certificate
    write_forged_certificate(tmp_path / "forged", certificate, old_key, round_number=999, orders=())
    result = run_command("restore", backup, tmp_path / "new", "--from", tmp_path / "forged")
    assert result.returncode == 4 and "replaced replica keys" in result.stderr
    run_json("restore", backup, tmp_path / "new")


def test_files_of_another_run_are_refused(lost, tmp_path):
    create_synthetic_run(other := tmp_path / "other")
    for path in (lost.backup, lost.export, lost.checkpoint, tmp_path / "other.txt", tmp_path):
        assert str(path) in run_failing("restore", other, lost.new, "--from", path)
    assert "no source has the run's ledger" in run_failing("restore", other, lost.new)
    assert "is a backup of run" in run_failing("backup", other, lost.backup)
    assert "neither an empty directory" in run_failing("backup", other, lost.run)
    assert "inside the run directory" in run_failing("backup", other, other / "backup")


def test_running_volunteer_follows_a_restore_and_a_live_run_is_not_restored(tmp_path):
    path, backup, new = tmp_path / "run", tmp_path / "backup", tmp_path / "new"
    create_synthetic_run(path, first_port=find_free_ports())
    with ExitStack() as volunteers:
        with start_nodes(path):
            volunteers.enter_context(start_volunteer(path, "host"))
            wait_for_status(path, lambda status: status["final_round"] >= 1)
            first_round = run_json("backup", path, backup)["round_number"]
            wait_for_status(path, lambda status: status["final_round"] > first_round)
            last_round = run_json("backup", path, backup)["round_number"]
            assert "still answer" in run_failing("restore", backup, new)
        assert not any(backup.rglob("signing-*.key"))
        shutil.rmtree(path)
        assert run_json("restore", backup, new)["manifest"]["parent"]["round_number"] == last_round
        with start_nodes(new):
            wait_for_status(new, lambda status: status["final_round"] >= 1)
            run_json("fetch", *list_reader_options(new), "--output", tmp_path / "checkpoint")
