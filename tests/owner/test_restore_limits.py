"""Known limits of a restore. See journal/restore-limits.md."""

import shutil
import time

import pytest

from roundledger.client.invitation import format_invitation
from roundledger.owner.credentials import read_peer_certificates, rotate_node_keys
from roundledger.owner.signing import Owner
from roundledger.protocol.orders import Pause
from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    run_json,
    start_cluster,
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


def test_a_snapshot_of_the_file_system_repeats_no_order_number(tmp_path):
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
            invite = format_invitation(Owner(path).create_invitations(2)[index])
            run_json("join", invite, "--state-directory", path / "host")
            digests.add(run_json("status", path)["final_checkpoint_digest"])
    assert len(digests) == 1
