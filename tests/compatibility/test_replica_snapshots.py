"""A snapshot of another state layout is never decoded: the state is derived from the log."""

from roundledger.ledger.snapshots import encode_canonical_state
from roundledger.ledger.transition import apply_entry
from roundledger.owner.directory import RunDirectory
from roundledger.server.replica.log.store import LogStore
from roundledger.server.replica.state import snapshots
from roundledger.storage.disk import FileDisk


def test_every_replica_rebuilds_the_same_state_from_a_released_directory(root, monkeypatch):
    # The latest release may have this code's layout.
    monkeypatch.setattr(snapshots, "compute_layout_digest", lambda: bytes(32))
    directory = RunDirectory(root / "run")
    run = directory.read_run()
    disks = [FileDisk(path) for path in (root / "run").glob("nodes/replica-*/data")]
    loaded = [snapshots.load_snapshot(run, disk) for disk in disks]
    last_index = min(item.known_link.log_index for item in loaded)
    assert last_index > 0
    for disk, snapshot in zip(disks, loaded, strict=True):
        assert snapshot.state.log_index == 0
        store = LogStore(disk, is_only_copy=True)
        for entry in store.read_entries(1, last_index, 2**30):
            apply_entry(snapshot.state, entry.payload)
        store.close()
    assert len({encode_canonical_state(item.state) for item in loaded}) == 1
    assert loaded[0].state.link in [item.known_link for item in loaded]
