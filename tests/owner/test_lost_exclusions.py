"""Exclusions that the parent's ledger does not list. See journal/unlisted-exclusions.md."""

import shutil
from contextlib import contextmanager

import pytest

from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.owner.test_hand_over import TEXT, fetch_parent
from tests.support.commands import run_command, run_failing, run_json, start_cluster
from tests.support.restores import imitate_volume_snapshot

# It lacks the first chunk, whose exclusion the restored ledger lists.
NEW_TEXT = TEXT[8000:]
LOST_RANGE = ("--bytes", "9000-9099")


@pytest.fixture
def parent(tmp_path):
    """A stopped run with one final round."""
    path = tmp_path / "parent"
    (tmp_path / "text").write_text(TEXT)
    settings = RunSettings(
        training=TrainingSettings(
            "synthetic", str(tmp_path / "text"), program_settings={"parameter_count": 64}
        ),
        rounds=RoundSettings(round_seconds=0.5, window_seconds=0.2, last_round=1),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
    )
    create_run(path, settings)
    with start_cluster(path):
        invite = run_command("invite", path, "--role", "host").stdout
        run_json("join", invite, "--state-directory", tmp_path / "host")
    (tmp_path / "text").write_text(NEW_TEXT)
    return path


@contextmanager
def start_lost_history(path):
    """Run the nodes, and then restore the backup from before."""
    backup = shutil.copytree(path / "nodes", path.parent / "backup")
    with start_cluster(path):
        yield
    shutil.rmtree(path / "nodes")
    imitate_volume_snapshot(backup.rename(path / "nodes"))


def submit_from_other_directory(path, byte_range=LOST_RANGE):
    run_json("data", "exclude", path, *byte_range, "--output", path.parent / "public/order")
    shutil.copy(path / "manifest.bin", public := path.parent / "public")
    shutil.copy(path / "ephemeral-urls.toml", public / "urls.toml")
    run_json("submit", public, public / "order")


@pytest.mark.parametrize("is_offline", [False, True])
def test_a_lost_exclusion_refuses_successors(parent, tmp_path, is_offline):
    with start_lost_history(parent):
        output = ("--output", tmp_path / "order") if is_offline else ()
        run_json("data", "exclude", parent, *LOST_RANGE, *output)
        if is_offline:
            offline_path = (parent / "owner").rename(tmp_path / "offline")
            run_json("submit", parent, tmp_path / "order")
            offline_path.rename(parent / "owner")
    with start_cluster(parent):
        run_json("data", "exclude", parent, "--bytes", "0-99")
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
        assert "has excluded data" in run_failing("init", tmp_path / "next", *options)
        assert "has excluded data" in run_failing("hand-over", parent, tmp_path / "new")


def test_a_checkpoint_shows_that_an_exclusion_file_was_lost(parent, tmp_path):
    with start_cluster(parent):
        run_json("data", "exclude", parent, "--bytes", "0-99")
    with start_lost_history(parent):
        submit_from_other_directory(parent)
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
    with start_cluster(parent) as report:
        options += "--skip-exclusions", "--parent-url", report["node_urls"]["replica-0"]
        assert "excluded data" in run_failing("init", tmp_path / "next", *options)


def test_an_unlisted_exclusion_refuses_successors_until_it_is_discarded(parent, tmp_path):
    with start_lost_history(parent):
        submit_from_other_directory(parent)
    with start_cluster(parent):
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
        (record_path,) = parent.glob("owner/excluded-*.bin")
        assert str(record_path) in run_failing("init", tmp_path / "next", *options)
        assert str(record_path) in run_failing("hand-over", parent, tmp_path / "new")
        run_json("data", "discard", record_path)
        run_json("init", tmp_path / "next", *options)
        run_json("hand-over", parent, tmp_path / "new")


def test_an_exclusion_of_all_training_data_is_not_signed(parent, tmp_path):
    options = "--bytes", f"0-{len(TEXT) - 1}", "--output", tmp_path / "order"
    assert "no training data" in run_failing("data", "exclude", parent, *options)
    assert not any(parent.glob("owner/excluded-*.bin"))


def test_an_exclusion_that_the_ledger_refuses_keeps_no_hashes(parent):
    with start_cluster(parent):
        run_json("data", "exclude", parent, "--bytes", "0-99")
        paths = set(parent.glob("owner/*exclu*.bin"))
        result = run_command("data", "exclude", parent, "--bytes", f"4096-{len(TEXT) - 1}")
    assert "no training data" in result.stderr
    assert set(parent.glob("owner/*exclu*.bin")) == paths


def test_the_chunks_of_a_lost_exclusion_without_hashes_refuse_successors(parent, tmp_path):
    with start_lost_history(parent):
        run_json("data", "exclude", parent, "--bytes", "9000-9009")
    with start_cluster(parent):
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
        assert "has excluded data" in run_failing("init", tmp_path / "next", *options)
        assert "has excluded data" in run_failing("hand-over", parent, tmp_path / "new")
        (tmp_path / "text").write_text(NEW_TEXT.replace(TEXT[9000:9010], ""))
        run_json("hand-over", parent, tmp_path / "new")


def test_a_confirmed_exclusion_needs_the_parent_or_the_skip_option(parent, tmp_path):
    with start_cluster(parent):
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
        run_json("data", "exclude", parent, "--bytes", "9000-9009")
    assert "--skip-exclusions" in run_failing("init", tmp_path / "next", *options)
    run_json("init", tmp_path / "next", *options, "--skip-exclusions")


@pytest.mark.parametrize("byte_range", [LOST_RANGE, ("--bytes", "9000-9009")])
def test_successors_refuse_a_lost_exclusion_that_was_submitted_elsewhere(
    parent, tmp_path, byte_range
):
    with start_lost_history(parent):
        submit_from_other_directory(parent, byte_range)
    with start_cluster(parent):
        run_json("data", "exclude", parent, "--bytes", "0-99")
        options = *fetch_parent(parent, tmp_path / "checkpoint"), "--parent-directory", parent
        assert "has excluded data" in run_failing("init", tmp_path / "next", *options)
        assert "has excluded data" in run_failing("hand-over", parent, tmp_path / "new")


def test_only_an_unapplied_exclusion_can_be_discarded(parent):
    with start_cluster(parent):
        submit_from_other_directory(parent)
        (record_path,) = parent.glob("owner/excluded-*.bin")
        assert "was applied" in run_failing("data", "discard", record_path)
        assert "is not an owner/" in run_failing("data", "discard", parent / "owner/owner.key")
    assert record_path.exists() and (parent / "owner/owner.key").exists()
