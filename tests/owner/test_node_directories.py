"""The directory that `servers add` writes for a new node."""

import os
from unittest.mock import Mock

import pytest

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import read_peer_certificates, rotate_node_keys
from roundledger.owner.servers.node_directories import create_node
from roundledger.owner.servers.referees import record_membership
from roundledger.protocol.rpc import NodeRole
from tests.support.commands import create_small_run, run_command, run_json, start_cluster
from tests.support.nodes import build_addition
from tests.support.runs import TEST_TEXT


@pytest.fixture
def owner(tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.owner.setup.creation.load_default_text", lambda: TEST_TEXT)
    return Owner(create_small_run(tmp_path / "run").directory.path)


@pytest.mark.parametrize("role", [NodeRole.REPLICA, NodeRole.AGGREGATOR])
def test_every_file_is_synced_before_the_order(owner, role, monkeypatch):
    shard_path = owner.directory.get_node_directory("aggregator-0").shards_path / "1" / "0.bin"
    shard_path.parent.mkdir(parents=True)
    shard_path.write_bytes(b"tokens")
    synced_inodes = {shard_path.stat().st_ino}
    for name in {"fsync", "fdatasync"}.intersection(dir(os)):
        monkeypatch.setattr(os, name, lambda item: synced_inodes.add(os.fstat(item).st_ino))

    node = create_node(owner, role, "127.0.0.1", None, [])

    path = owner.directory.get_node_directory(node.id.name).path
    paths = [path, *path.rglob("*")]
    assert len(paths) > 8
    assert [item for item in paths if item.stat().st_ino not in synced_inodes] == []
    assert not any(item.stat().st_mode & 0o077 for item in path.glob("keys/*.key"))


def test_rotation_includes_a_node_that_another_copy_has_added(owner):
    record_membership(owner.directory, [build_addition("replica-3")])

    rotate_node_keys(owner, "aggregator-0")

    for name in "replica-0", "replica-3":
        identity = owner.directory.get_node_directory(name).read_peer_identity(owner.run, name)
        assert {"replica-0", "replica-3"} <= identity.peer_keys.keys()


@pytest.mark.parametrize(
    ("arguments", "reporter", "role"),
    [
        (("servers", "add", "DIR", "replica"), "servers.print_report", NodeRole.REPLICA),
        (("amend", "add-referee", "DIR"), "orders.print_report", NodeRole.REFEREE),
    ],
)
def test_addition_that_is_interrupted_before_its_report_admits_one_node(
    owner, monkeypatch, arguments, reporter, role
):
    monkeypatch.setattr("roundledger.owner.requests.STATUS_TIMEOUT_MS", 60_000)
    path = owner.directory.path
    arguments = [path if item == "DIR" else item for item in arguments]
    old_count = len(role.select_names(owner.directory.read_urls().urls))
    with start_cluster(path):
        with monkeypatch.context() as patches:
            patches.setattr(f"roundledger.cli.{reporter}", Mock(side_effect=KeyboardInterrupt))
            assert run_command(*arguments).returncode
        for added_count in 1, 2:
            run_json(*arguments)
            names = role.select_names(read_peer_certificates(owner.directory))
            assert len(names) == old_count + added_count
