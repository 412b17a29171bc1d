"""What `restore` reads from real nodes, exports and statements, and when it refuses."""

import asyncio
import shutil
import time

import pytest
from msgspec.structs import replace

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery import history_directory, optimizer_states
from roundledger.owner.requests import issue_orders
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.orders import AmendSchedule
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.storage.closing_files import CLOSING_NAME, PARENT_CLOSING_NAME, read_closing_file
from roundledger.storage.local_files import write_file
from roundledger.training.dataset import hash_chunk
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.replaying.replay import derive_certified_stripes
from tests.owner.test_restore import (
    TEXT,
    create_synthetic_run,
    has_document,
    pause_after_round,
    read_inherited_indexes,
)
from tests.support.commands import (
    TIMEOUT_SECONDS,
    create_small_run,
    edit_run_file,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.restores import imitate_volume_snapshot


@pytest.fixture(scope="module")
def stopped_files(tmp_path_factory):
    """A stopped run with an amended schedule, and a backup from before the amendment."""
    root = tmp_path_factory.mktemp("stopped")
    create_synthetic_run(path := root / "run")
    with start_cluster(path), start_volunteer(path, "host"):
        backup_round = pause_after_round(path, 2)
        run_json("backup", path, root / "backup")
        asyncio.run(issue_orders(Owner(path), [AmendSchedule(Schedule(peak_ppm=300_000))]))
        run_json("resume", path)
        last_round = pause_after_round(path, backup_round + 3)
        url, *key = list_reader_options(path)
        for name, number in ("earlier", last_round - 1), ("last", last_round):
            run_json("fetch", url, *key, "--round", number, "--output", root / name)
        run_json("export", root / "export", "--url", url, *key)
    return root


@pytest.fixture
def root(stopped_files, tmp_path):
    imitate_volume_snapshot(root := shutil.copytree(stopped_files, tmp_path / "files"))
    return root


def check_start(root, checkpoint_name):
    """The successor has the weights and the optimizer state of that checkpoint."""
    manifest, loaded = (
        Owner(root / "new").run.manifest,
        load_checkpoint(root / checkpoint_name, None),
    )
    assert manifest.parent.round_number == loaded.round_number
    assert manifest.initial_checkpoint == loaded.checkpoint


def read_refusal(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 1, result.stderr
    return result.stderr.splitlines()[-1]


def read_files(path):
    return {item: item.read_bytes() for item in path.rglob("*") if item.is_file()}


def test_draft_and_refusal_leave_the_stopped_nodes_as_they_are(root):
    with start_cluster(root / "run"), start_volunteer(root / "run", "second-host"):
        run_json("resume", root / "run")  # The nodes stop with rounds that are not final.
        head_round = run_json("status", root / "run")["head_round"]
        wait_for_status(root / "run", lambda status: status["head_round"] > head_round + 1)
    expected = read_files(root / "run")
    read_refusal("restore", root / "run", root / "refused", "--round", 999)
    run_json("restore", root / "run", root / "new", "--draft")
    assert read_files(root / "run") == expected
    assert [path.name for path in (root / "new").iterdir()] == ["run.toml"]
    assert not (root / "refused").exists()
    run_json("restore", root / "run", root / "new")
    with start_cluster(root / "run"):
        assert run_json("status", root / "run")["waiting_for"]["code"] == "ledger_restored"


@pytest.mark.parametrize("first_name", ["run", "backup"])
def test_nodes_are_read_without_the_referee_and_in_any_argument(root, first_name):
    shutil.rmtree(root / "run/nodes/referee-0")
    run_json("restore", root / first_name, root / "new", "--from", root / "run")
    check_start(root, "last")


def test_nodes_that_cannot_be_read_are_given_up_only_on_request(root):
    (root / "run/nodes/replica-0/node.toml").unlink()
    arguments = "restore", root / "run", root / "new", "--from", root / "backup"
    assert "replica-0/node.toml is missing" in read_refusal(*arguments)
    assert not (root / "run" / CLOSING_NAME).exists()
    run_json(*arguments, "--skip-unreadable")


@pytest.mark.parametrize("snapshot_round", [0, 1])
def test_optimizer_state_is_derived_from_an_earlier_snapshot(root, monkeypatch, snapshot_round):
    async def fetch_only_snapshot(downloader, stripe_index, round_number, checkpoint):
        if round_number != snapshot_round:
            raise NotFoundError("the aggregators hold only a snapshot")
        return snapshots[stripe_index]

    # The aggregators have only the latest state, so the export supplies that of the snapshot.
    stripes = derive_certified_stripes(root / "export", Owner(root / "run").key.public_key, 1)
    snapshots = [state.to_buffers()[1] for state in stripes]
    monkeypatch.setattr(optimizer_states, "fetch_optimizer_state", fetch_only_snapshot)
    run_json("restore", root / "run", root / "new")
    check_start(root, "last")


def test_optimizer_is_reset_only_on_request(root):
    for path in root.glob("backup/history/checkpoints/*/optimizer-*.bin"):
        path.unlink()
    assert "--reset-optimizer" in read_refusal("restore", root / "backup", root / "new")
    run_json("restore", root / "backup", root / "new", "--reset-optimizer")
    assert Owner(root / "new").run.manifest.initial_step_count == 0


def test_export_gives_a_round_before_its_certificate(root):
    number = load_checkpoint(root / "earlier", None).round_number
    run_json("restore", root / "backup", root / "new", "--from", root / "export", "--round", number)
    check_start(root, "earlier")


def test_draft_that_lacks_the_amendment_of_a_further_source_is_refused(root):
    arguments = "restore", root / "backup", root / "new"
    run_json(*arguments, "--draft")
    assert "peak_rate was amended" in read_refusal(*arguments, "--from", root / "export")
    edit_run_file(root / "new", peak_rate=0.3)
    run_json(*arguments, "--from", root / "export")


def test_draft_for_another_round_is_refused_if_the_run_has_a_last_round(tmp_path):
    create_small_run(path := tmp_path / "run", last_round=3, replica_count=1)
    with start_cluster(path), start_volunteer(path, "host"):
        wait_for_status(path, lambda status: status["is_run_complete"])
        run_json("backup", path, tmp_path / "backup")
    arguments = "restore", tmp_path / "backup", tmp_path / "new", "--draft"
    run_json(*arguments)
    assert "last_round would be 2" in read_refusal(*arguments, "--round", 1)


def test_orders_after_the_last_backup_are_taken_from_the_owner_directory(root):
    with start_cluster(path := root / "run"):
        with start_volunteer(path, "late-host"):
            wait_for_status(path, lambda status: status["host_count"] == 2)
        run_json("revoke", path, 0, 1)
        run_json("withdraw", path, 1, "--reason", "bad rate")
        edit_run_file(path, audit_rate=0.75)
        run_json("amend", "audit-policy", path)
    shutil.rmtree(path / "nodes")
    result = run_command("restore", root / "backup", new := root / "new", "--from", path)
    assert "Not barred: the revoked participants [1]" in result.stderr
    closing = read_closing_file(new / PARENT_CLOSING_NAME).body
    assert [item.reason for item in closing.withdrawals] == ["bad rate"]
    assert Owner(new).run.manifest.policy.audit.sample_ppm == 750_000
    assert read_inherited_indexes(new) == []


def test_restored_run_refuses_to_revoke_an_index_that_it_has_not_inherited(root):
    Owner(root / "backup").skip_used_numbers(invite_count=2, last_order_number=0)
    run_json("restore", root / "backup", new := root / "new")
    with start_cluster(new):
        assert "name an unredeemed invite by its id" in read_refusal("revoke", new, 1)
        run_json("revoke", new, 0)


def test_successor_has_the_archive_and_the_revocations_of_a_further_directory(root):
    directory, archive = (
        Owner(root / "run").directory,
        ArchiveSettings("https://a.invalid", "b", "id"),
    )
    for path in directory.nodes_path.glob("*/data"):
        shutil.rmtree(path)
    node = directory.get_node_directory("aggregator-0")
    settings = (config := node.read_config()).settings
    settings = replace(settings, aggregator=replace(settings.aggregator, archive=archive))
    node.write_config(replace(config, settings=settings))
    write_file(node.path / archive.secret_key_file, b"secret", is_secret=True)
    directory.revoke_certificates([("referee-0", 7)])
    run_json("restore", root / "backup", root / "new", "--from", directory.path, "--skip-archive")
    node = (directory := Owner(root / "new").directory).get_node_directory("aggregator-0")
    assert node.read_config().settings.aggregator.archive == archive
    assert (node.path / archive.secret_key_file).read_bytes() == b"secret"
    assert directory.read_revocations() == {("referee-0", 7)}


def test_unsigned_list_of_an_export_erases_no_data(root):
    stored = open_export(root / "export", None).stored_dataset
    digest = hash_chunk(stored.open_dataset().get_chunk_data(2))
    stored.erase_chunks(RemovedChunks((ChunkRange(2, 3),), (digest,)))
    paths = "--from", root / "export", "--from", root / "last"
    run_json("restore", root / "backup", root / "new", *paths)
    assert has_document(root / "new")


def test_discarded_exclusion_stays_discarded_in_every_backup(root):
    path, backup, earlier = root / "run", root / "backup", root / "earlier-backup"
    with start_cluster(path):
        run_json("data", "exclude", path, "--bytes", "9000-9099", "--output", root / "order")
        run_json("backup", path, backup)
        shutil.copytree(backup, earlier)
        run_json("data", "discard", *path.glob("owner/excluded-*.bin"))
        run_json("backup", path, backup)
    run_json("restore", backup, root / "new", "--from", earlier)
    assert has_document(root / "new")


def test_interrupted_backup_keeps_the_uncertified_orders_of_the_previous_one(root, monkeypatch):
    def fail_write(*_):
        raise UnavailableError("the disk is full")

    path, history = (
        root / "run",
        history_directory.open_history(root / "backup", Owner(root / "run").run),
    )
    with start_cluster(path):
        run_json("revoke", path, 0)
        run_json("backup", path, root / "backup")
        expected = list(history_directory.iterate_stored_entries(history))
        run_json("reinstate", path, 0)
        monkeypatch.setattr(history_directory.HistoryDirectory, "write_segment", fail_write)
        assert run_command("backup", path, root / "backup").returncode
    assert list(history_directory.iterate_stored_entries(history)) == expected


def test_backup_on_a_new_volume_replaces_the_run_directory(root):
    (root / "volume/lost+found").mkdir(parents=True)
    with start_cluster(root / "run"):
        run_json("backup", root / "run", root / "volume")
        shutil.copy(root / "run/ephemeral-urls.toml", root / "volume/urls.toml")
        name = run_json("servers", "add", root / "volume", "aggregator")["node"]
    assert (root / "volume/nodes" / name / "dataset.txt").read_text() == TEXT
    run_json("amend", "keys", root / "volume", "replica-0", "--output", root / "keys.order")


def test_retired_run_can_move_and_its_statement_survives_a_restore(root):
    with start_cluster(path := root / "run"):
        run_json("end", path)
        run_json("withdraw", path, "2-", "--reason", "private data")
        run_json("retire", path)
    with start_cluster(moved := shutil.copytree(path, root / "moved")):
        assert run_json("continue", moved)["orders"]
        run_json("backup", moved, root / "later-backup")
    retired = read_closing_file(path / CLOSING_NAME)
    assert read_closing_file(root / "later-backup" / CLOSING_NAME) == retired
    shutil.rmtree(path / "nodes")
    arguments = "restore", path, root / "new", "--from", root / "backup"
    assert f"final round {retired.body.final_round};" in read_refusal(*arguments)
    run_json(*arguments, "--from", root / "last")
    assert read_closing_file(path / CLOSING_NAME) == retired
    restored = read_closing_file(root / "new" / PARENT_CLOSING_NAME).body
    successor = {name: getattr(restored, name) for name in ("successor_run_id", "successor_urls")}
    assert restored == replace(retired.body, reason=ClosingReason.RESTORED, **successor)


def test_replica_that_waits_for_a_quorum_keeps_the_run_open(tmp_path):
    create_small_run(path := tmp_path / "run", replica_count=3, first_port=find_free_ports())
    with start_command(tmp_path / "node.log", "node", path / "nodes/replica-1"):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while "is_serving" not in run_command("status", path, "--json").stdout:
            assert time.monotonic() < deadline
            time.sleep(0.2)
        assert "replica-1 still answer" in run_failing("restore", path, tmp_path / "new")
