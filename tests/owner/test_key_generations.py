"""No command brings replaced keys back from a restored run directory."""

import shutil
import time
from unittest.mock import Mock, patch

import pytest

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import (
    read_key_generation,
    read_peer_certificates,
    rotate_node_keys,
)
from roundledger.owner.servers.referees import create_referee, record_membership
from roundledger.server.membership import Membership
from tests.replica.test_referee_membership import build_state
from tests.support.commands import (
    create_small_run,
    run_failing,
    run_json,
    start_cluster,
    start_command,
)


@pytest.fixture
def owners(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    return owner, Owner(shutil.copytree(tmp_path / "run", tmp_path / "backup"))


def list_accepted_names(owner, *actions):
    node = owner.directory.get_node_directory("replica-0")
    identity, caller_keys = node.read_peer_identity(owner.run, "replica-0"), {}
    urls, state = node.read_config().addresses.urls, build_state(*actions)
    Membership(urls, identity, caller_keys, Mock(), Mock(), ()).admit_referees(state)
    return list(caller_keys)


@pytest.mark.parametrize("is_rotated_first", [False, True])
def test_rotation_from_a_backup_readmits_no_key_of_an_added_referee(owners, is_rotated_first):
    owner, restored = owners
    if is_rotated_first:
        rotate_node_keys(owner, "aggregator-0")
    leaked = create_referee(owner, "127.0.0.1", None, [])
    record_membership(owner.directory, [leaked])
    assert "referee-1" in list_accepted_names(owner, leaked)
    rotate_node_keys(owner, "referee-1")
    assert "referee-1" in list_accepted_names(owner, leaked)
    rotate_node_keys(restored, "aggregator-0")
    added = create_referee(restored, "127.0.0.1", None, [owner.sign_order(leaked)])
    names = list_accepted_names(restored, leaked, added)
    assert "referee-1" not in names and "referee-2" in names
    assert "referee-1" not in read_peer_certificates(restored.directory)
    assert added.url != leaked.url


def test_nodes_refuse_the_referees_and_the_files_of_replaced_keys(owners, tmp_path):
    path, backup, order_path = tmp_path / "run", tmp_path / "backup", tmp_path / "order"
    run_json("amend", "add-referee", backup, "--output", order_path)
    run_json("amend", "keys", path, "aggregator-0")
    with start_cluster(path):
        assert "`amend keys` has replaced" in run_failing("submit", path, order_path)
        run_json("amend", "add-referee", path)
        run_json("amend", "remove-referee", path, "referee-1")
        run_json("amend", "keys", path, "aggregator-0")
        assert "deploy" in run_failing("amend", "add-referee", path)
    shutil.copytree(backup / "nodes", path / "nodes", dirs_exist_ok=True)
    with start_command(tmp_path / "log", "up", path, "--ephemeral-ports", "--json") as child:
        assert b"`amend keys` has replaced the keys" in child.stdout.readline()
    run_json("amend", "keys", backup, "aggregator-0")
    shutil.copytree(backup / "nodes", path / "nodes", dirs_exist_ok=True)
    with start_cluster(path):
        run_json("pause", path)


def test_rotation_admits_no_referee_whose_order_is_not_in_the_ledger(owners):
    owner, _ = owners
    action = create_referee(owner, "127.0.0.1", None, [])
    rotate_node_keys(owner, "aggregator-0")
    assert sorted(list_accepted_names(owner)) == ["aggregator-0", "referee-0", "replica-0"]
    assert "referee-1" in list_accepted_names(owner, action)


NO_SAVED_GENERATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing on that computer has the lost generation"
)


@pytest.mark.parametrize("is_same_computer", [True, pytest.param(False, marks=NO_SAVED_GENERATION)])
def test_rotation_exceeds_a_lost_one_whose_clock_was_ahead(
    owners, tmp_path, monkeypatch, is_same_computer
):
    original, restored = (owner.directory for owner in owners)
    with patch("time.time_ns", return_value=time.time_ns() + 7200 * 10**9):
        run_json("amend", "keys", original.path, "aggregator-0")
    if not is_same_computer:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    run_json("amend", "keys", restored.path, "aggregator-0")
    assert read_key_generation(restored) > read_key_generation(original)


def test_rotation_exceeds_the_generation_that_a_client_names(owners):
    directory, lost_generation = owners[1].directory, time.time_ns() // 10**6 + 86_400_000
    run_json("amend", "keys", directory.path, "aggregator-0", "--after-generation", lost_generation)
    assert read_key_generation(directory) > lost_generation


def test_rotation_in_an_outdated_copy_includes_the_added_nodes(owners):
    directory, copy = (owner.directory for owner in owners)
    with start_cluster(directory.path):
        directory.read_urls().write(copy.urls_path)
        run_json("amend", "add-referee", directory.path)
        run_json("servers", "add", directory.path, "aggregator")
        run_json("amend", "keys", copy.path, "aggregator-0")
    assert {"referee-1", "aggregator-1"} <= read_peer_certificates(copy).keys()
