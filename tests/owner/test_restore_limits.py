"""Known limits of a restore. See journal/restore-limits.md."""

import shutil
import time

import pytest

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import read_peer_certificates, rotate_node_keys
from roundledger.protocol.orders import Pause
from tests.support.commands import (
    create_small_run,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
    start_volunteer,
    wait_for_status,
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
    owner.skip_used_numbers(invite_count=0, last_order_number=0)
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


def copy_started_run(tmp_path):
    create_small_run(tmp_path / "run", replica_count=1)
    with start_cluster(tmp_path / "run"), start_volunteer(tmp_path / "run", "host"):
        wait_for_status(tmp_path / "run", lambda status: status["final_round"])
    return shutil.copytree(tmp_path / "run", tmp_path / "backup")


def test_a_copy_of_the_nodes_takes_no_lost_order_and_finalizes_no_round(tmp_path):
    backup = copy_started_run(tmp_path)
    run_json("pause", tmp_path / "run", "--output", tmp_path / "order")
    with start_cluster(backup):
        assert run_command("submit", backup, tmp_path / "order").returncode == 1
        status = run_json("status", backup)
        assert status["waiting_for"]["code"] == "ledger_restored"
        run_json("restore", backup, tmp_path / "new")
        assert "closed this run" in run_failing("continue", backup)
        assert run_json("status", backup)["final_round"] == status["final_round"]


@expect_failure("no source has the enrollment")
def test_invite_of_a_lost_enrollment_is_not_free_again(tmp_path):
    def enroll_key(run_path, name):
        arguments = "join", invite, "--url", list_reader_options(run_path)[0]
        state_option = "--state-directory", tmp_path / name
        with start_command(tmp_path / f"{name}.log", *arguments, *state_option) as child:
            status = wait_for_status(
                run_path,
                lambda item: (
                    item["host_count"] == host_count or child.get_exit_status() is not None
                ),
            )
        return status["host_count"] == host_count

    create_small_run(path := tmp_path / "run", replica_count=1)
    with start_cluster(path), start_volunteer(path, "host"):
        wait_for_status(path, lambda status: status["final_round"])
        run_json("backup", path, tmp_path / "backup")
        invite, host_count = run_command("invite", path, "--role", "host").stdout, 2
        if not enroll_key(path, "first-key"):
            pytest.fail("the invite was not redeemed")
    run_json("restore", tmp_path / "backup", new := tmp_path / "new")
    host_count = 1
    with start_cluster(new):
        assert not enroll_key(new, "second-key")
