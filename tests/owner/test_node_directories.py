"""The directory that `servers add` writes for a new node."""

import os

import pytest

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.node_directories import create_node
from roundledger.protocol.rpc import NodeRole
from tests.support.commands import create_small_run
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
