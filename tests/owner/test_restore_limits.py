"""Known limits of a restore. See journal/restore-limits.md."""

import shutil
import time

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster
from roundledger.owner.creation import create_run
from roundledger.owner.credentials import read_peer_certificates, rotate_node_keys
from roundledger.owner.settings import RunSettings, TrainingSettings
from roundledger.owner.signing import MIN_SKIPPED_INVITES, Owner
from roundledger.protocol.api.ownership import (
    EXCHANGE_INVITE_COUNT,
    IssuedInvites,
    IssuedInvitesMessage,
)
from roundledger.protocol.manifest import sign_manifest
from roundledger.protocol.orders import Pause
from roundledger.protocol.replies import InvalidRequestError
from tests.integration.test_released_run import ARCHIVE_PATH
from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_cluster,
)
from tests.support.runs import derive_key


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def list_new_indexes(owner, count):
    return [item.invite.body.participant_index for item in owner.create_invitations(count)]


def test_a_restored_run_directory_repeats_no_invite_index(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    restored = Owner(tmp_path / "backup")
    assert list_new_indexes(owner, 600) == list(range(600))
    first, second = list_new_indexes(restored, 1) + list_new_indexes(restored, 1)
    assert MIN_SKIPPED_INVITES <= first == second - 1


def test_a_skip_keeps_the_slice_of_each_host(tmp_path):
    training = TrainingSettings(program_settings={"shard_count": 4099})
    owner = create_run(tmp_path, RunSettings(training=training))
    list_new_indexes(owner, 2)
    for path in tmp_path.rglob("*.bin"):
        path.write_bytes(path.read_bytes())
    (index,) = list_new_indexes(owner, 1)
    assert index >= MIN_SKIPPED_INVITES and index % 4099 == 2


def copy_llama_run(tmp_path):
    """Return the owners of a run and of its copy. Invites need only the program's name."""
    owners = [create_small_run(tmp_path / "run", replica_count=1)]
    owners.append(Owner(shutil.copytree(tmp_path / "run", tmp_path / "copy")))
    for owner in owners:
        manifest = owner.run.manifest
        recipe = replace(manifest.recipe, program=replace(manifest.recipe.program, name="llama"))
        owner.run = sign_manifest(replace(manifest, recipe=recipe), owner.key)
    return owners


def test_a_copy_does_not_change_the_data_of_llama_hosts(tmp_path):
    assert list_new_indexes(copy_llama_run(tmp_path)[1], 2) == [0, 1]


@expect_failure("other indexes would change the data that the hosts read")
def test_a_restored_llama_run_repeats_no_invite_index(tmp_path):
    original, restored = copy_llama_run(tmp_path)
    assert list_new_indexes(original, 1) != list_new_indexes(restored, 1)


def test_a_copy_of_the_owner_directory_alone_skips_no_index(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    for index in range(2):
        owner.directory.owner_path.rename(tmp_path / f"offline-{index}")
        shutil.copytree(tmp_path / f"offline-{index}", owner.directory.owner_path)
        assert list_new_indexes(owner, 1) == [index]


def test_a_restored_directory_of_an_earlier_release_skips_indexes(tmp_path):
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    assert list_new_indexes(Owner(tmp_path / "run"), 1)[0] >= MIN_SKIPPED_INVITES


@expect_failure("a snapshot restores all that the command can read")
def test_a_snapshot_of_the_file_system_repeats_no_invite_index(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.signing._identify_file", lambda path: "unchanged")
    owner = create_small_run(tmp_path, replica_count=1)
    snapshot = {path: path.read_bytes() for path in tmp_path.rglob("*.bin")}
    first = list_new_indexes(owner, 1)
    for path, data in snapshot.items():
        path.write_bytes(data)
    assert list_new_indexes(owner, 1) != first


def test_invite_on_the_same_computer_continues_exactly_after_a_restore(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.signing._draw_skipped_count", lambda program: 0)
    create_small_run(tmp_path / "run", replica_count=1)
    backup = shutil.copytree(tmp_path / "run", tmp_path / "backup")
    assert run_json("invite", tmp_path / "run", "--count", 2)["participant_indexes"] == [0, 1]
    with start_cluster(backup):
        assert run_json("invite", backup)["participant_indexes"] == [2]


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_invite_continues_from_the_count_that_the_replicas_keep(tmp_path, monkeypatch, is_snapshot):
    monkeypatch.setattr("roundledger.owner.signing._draw_skipped_count", lambda program: 0)
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    if is_snapshot:
        monkeypatch.setattr("roundledger.owner.signing._identify_file", lambda path: "unchanged")
    path = create_small_run(tmp_path / "run", replica_count=3).directory.path
    backup = {item: item.read_bytes() for item in (*path.glob("*.bin"), *path.glob("owner/*.bin"))}
    for index, expected in enumerate(([0, 1], [2, 3])):
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / f"state-{index}"))
        with start_cluster(path):
            assert run_json("invite", path, "--count", 2)["participant_indexes"] == expected
        for item, data in backup.items():
            item.write_bytes(data)
        (path / "nodes/replica-0/data/invite-count-1").write_bytes(b"damaged")


def test_two_computers_keep_separate_ranges_of_invite_indexes(tmp_path):
    original = create_small_run(tmp_path / "run", replica_count=1)
    copy = Owner(shutil.copytree(tmp_path / "run", tmp_path / "copy"))
    list_new_indexes(copy, 1)
    original.raise_invite_count(copy.count_invites())
    assert set(list_new_indexes(original, 600)).isdisjoint(list_new_indexes(copy, 600))


@pytest.mark.parametrize("method_name", ["check_counters", "save_invite_count"])
def test_concurrent_invites_of_two_llama_directories_differ(tmp_path, monkeypatch, method_name):
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    monkeypatch.setattr("roundledger.owner.signing._draw_skipped_count", lambda program: 0)
    path = create_small_run(tmp_path / "run", replica_count=1).directory.path
    copy, reports = shutil.copytree(path, tmp_path / "copy"), []

    def invite_from_copy(owner):
        if owner.directory.path == path:
            reports.append(run_json("invite", copy))

    monkeypatch.setattr(Owner, "save_invite_count", lambda owner: None)  # As on two computers.
    monkeypatch.setattr(Owner, method_name, invite_from_copy)
    with start_cluster(path):
        shutil.copy(path / "ephemeral-urls.toml", copy / "urls.toml")
        indexes = run_json("invite", path)["participant_indexes"]
    assert sorted(indexes + reports[0]["participant_indexes"]) == [0, 1]


def test_reinstate_knows_the_invites_of_another_computer(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    monkeypatch.setattr(Owner, "save_invite_count", lambda owner: None)
    path = create_small_run(tmp_path / "run", replica_count=1).directory.path
    copy = shutil.copytree(path, tmp_path / "copy")
    with start_cluster(path):
        shutil.copy(path / "ephemeral-urls.toml", copy / "urls.toml")
        (index,) = run_json("invite", copy)["participant_indexes"]
        run_json("revoke", copy, index)
        run_json("reinstate", path, index, "--output", tmp_path / "order")


def test_replicas_keep_only_the_invite_count_of_the_owner(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    request = IssuedInvitesMessage(derive_key("other").sign(owner.run.run_id, IssuedInvites(7)))
    with start_cluster(tmp_path), pytest.raises(InvalidRequestError):
        query_cluster(
            owner.directory, lambda session: session.call_replica(EXCHANGE_INVITE_COUNT, request)
        )


def test_a_ledger_with_later_indexes_shows_a_restore(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    owner.skip_used_numbers(invite_count=5, order_count=0)
    assert list_new_indexes(owner, 1)[0] >= 5 + MIN_SKIPPED_INVITES


def test_a_rotation_from_an_old_directory_readmits_no_replaced_peer_key(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    restored = Owner(shutil.copytree(tmp_path / "run", tmp_path / "backup"))
    leaked = read_peer_certificates(owner.directory)["aggregator-0"]
    rotate_node_keys(owner, "aggregator-0")
    rotate_node_keys(restored, "referee-0")
    assert leaked not in restored.directory.get_node_directory("replica-0").peers_path.read_bytes()


def lose_order(tmp_path):
    """Return a backup, and the file of the second order after it."""
    create_small_run(tmp_path / "run", replica_count=1)
    backup = shutil.copytree(tmp_path / "run", tmp_path / "backup")
    for command in ("pause", "resume"):
        run_json(command, tmp_path / "run", "--output", tmp_path / command)
    return backup, tmp_path / "resume"


def test_first_order_after_a_restore_supersedes_the_lost_ones(tmp_path):
    backup, order_path = lose_order(tmp_path)
    with start_cluster(backup):
        run_json("pause", backup)
        assert "is already applied" in run_failing("submit", backup, order_path)


def test_order_numbers_rise_across_repeated_restores(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    copies = [Owner(shutil.copytree(tmp_path / "run", tmp_path / name)) for name in "ab"]
    orders = [owner.sign_order(Pause())]
    shutil.copytree(tmp_path / "a/owner", tmp_path / "run/owner", dirs_exist_ok=True)
    owner.skip_used_numbers(invite_count=0, order_count=0)
    for item in (owner, *copies):
        time.sleep(0.01)
        orders.append(item.sign_order(Pause()))
    numbers = [order.body.sequence_number for order in orders]
    assert numbers == sorted(set(numbers))


def test_a_snapshot_of_the_file_system_repeats_no_order_number(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.signing._identify_file", lambda path: "unchanged")
    owner = create_small_run(tmp_path, replica_count=1)
    snapshot = {path: path.read_bytes() for path in tmp_path.rglob("*.bin")}
    lost = owner.sign_order(Pause())
    for path, data in snapshot.items():
        path.write_bytes(data)
    time.sleep(0.01)
    assert owner.sign_order(Pause()).body.sequence_number > lost.body.sequence_number


@expect_failure("the backup lacks the number that the wrong clock gave")
def test_order_numbers_rise_across_a_restore_after_the_clock_was_ahead(tmp_path, monkeypatch):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    restored = Owner(shutil.copytree(tmp_path / "run", tmp_path / "backup"))
    future_ns = time.time_ns() + 86_400 * 10**9
    with monkeypatch.context() as patches:
        patches.setattr(time, "time_ns", lambda: future_ns)
        owner.sign_order(Pause())
    lost = owner.sign_order(Pause())
    assert restored.sign_order(Pause()).body.sequence_number > lost.body.sequence_number


@expect_failure("restored nodes cannot tell a lost order from one that was signed offline")
def test_a_lost_order_is_refused_before_the_first_new_one(tmp_path):
    backup, order_path = lose_order(tmp_path)
    with start_cluster(backup):
        assert run_command("submit", backup, order_path).returncode == 1


@expect_failure("a restored cluster cannot know of the rounds after its backup")
def test_a_restored_cluster_certifies_no_other_checkpoint(tmp_path):
    create_small_run(tmp_path / "run", last_round=1, replica_count=1)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    digests = set()
    for index, path in enumerate((tmp_path / "run", tmp_path / "backup")):
        with start_cluster(path):
            invite = run_command("invite", path, "--count", 2).stdout.split()[index]
            run_json("join", invite, "--state-directory", path / "host")
            digests.add(run_json("status", path)["final_checkpoint_digest"])
    assert len(digests) == 1
