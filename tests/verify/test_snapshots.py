import re

import pytest

from roundledger.ledger.snapshots import encode_canonical_state
from roundledger.ledger.state import decode_state
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.exporting.export_index import read_snapshot_index, write_index
from roundledger.verify.replaying import replay
from roundledger.verify.replaying.replay import replay_export
from roundledger.verify.replaying.snapshots import (
    Snapshot,
)


def forge_snapshot(root, edit_state):
    """Replace the middle snapshot by a false one with a matching name, and return its path."""
    directory = open_export(root, None)
    snapshots = read_snapshot_index(directory)
    snapshot = snapshots[len(snapshots) // 2]
    state = snapshot.read_state(directory)
    edit_state(state)
    data = encode_canonical_state(state)
    snapshots[len(snapshots) // 2] = forged = Snapshot(snapshot.log_index, hash_object(data))
    forged.get_path(directory).write_bytes(data)
    write_index(directory, snapshots)
    return forged.get_path(directory)


def add_credit(state):
    state.participants[3].audits.credited_round_count += 1


def reverse_participants(state):
    state.participants = dict(reversed(state.participants.items()))


def remove_participants(state):
    state.participants.clear()


def test_report_does_not_depend_on_the_snapshots(finished_run, split_export):
    directory, expected = open_export(split_export, None), replay_export(finished_run.export)
    snapshots = read_snapshot_index(directory)
    assert len(snapshots) >= 3
    for subset in (snapshots, snapshots[::2], []):
        write_index(directory, subset)
        assert replay_export(split_export, thread_count=3) == expected


def test_missing_snapshot_or_index_is_named(split_export):
    for path in list(open_export(split_export, None).snapshots_path.iterdir()):
        data = path.read_bytes()
        path.unlink()
        with pytest.raises(RoundledgerError, match=re.escape(str(path))):
            replay_export(split_export)
        path.write_bytes(data)


def test_index_in_the_wrong_order_is_refused(split_export):
    directory = open_export(split_export, None)
    write_index(directory, read_snapshot_index(directory)[::-1])
    with pytest.raises(VerificationError, match="produce another state"):
        replay_export(split_export)


@pytest.mark.parametrize("edit_state", [add_credit, reverse_participants, remove_participants])
def test_false_snapshot_is_named(split_export, edit_state):
    path = forge_snapshot(split_export, edit_state)
    with pytest.raises(VerificationError, match=f"{re.escape(str(path))}: .* another state"):
        replay_export(split_export, thread_count=4)


def test_export_replaces_damaged_and_false_snapshots(finished_run, split_export):
    directory = open_export(split_export, None)
    expected_snapshots = read_snapshot_index(directory)
    false_path = forge_snapshot(split_export, add_credit)
    path = expected_snapshots[0].get_path(directory)
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(VerificationError, match=f"{re.escape(str(path))}: the content does not"):
        replay_export(split_export)
    finished_run.query_cluster(export_run, split_export)
    assert read_snapshot_index(directory) == expected_snapshots
    assert not false_path.exists()
    assert replay_export(split_export) == replay_export(finished_run.export)


def test_snapshots_beyond_the_certificate_are_ignored(finished_run, split_export):
    directory = open_export(split_export, None)
    log_index = directory.read_certificate().finalization.as_of.log_index
    snapshots = [*read_snapshot_index(directory), Snapshot(log_index, bytes(32))]
    write_index(directory, snapshots)
    assert replay_export(split_export) == replay_export(finished_run.export)


def test_snapshot_does_not_depend_on_the_order_of_a_set(finished_run):
    data = encode_canonical_state(finished_run.cluster.observer.state)
    first, second = decode_state(data), decode_state(data)
    first.active_hosts, second.active_hosts = {0, 8}, {8, 0}
    assert list(first.active_hosts) != list(second.active_hosts)
    assert encode_canonical_state(first) == encode_canonical_state(second)


def test_large_false_snapshot_is_never_decoded(split_export, monkeypatch):
    def add_keys(state):
        state.enrolled_keys |= {index.to_bytes(32): None for index in range(30_000)}

    path, read_paths, read_state = forge_snapshot(split_export, add_keys), [], Snapshot.read_state

    def record_read(snapshot, directory):
        read_paths.append(snapshot.get_path(directory))
        return read_state(snapshot, directory)

    monkeypatch.setattr(replay, "MAX_UNCONFIRMED_SNAPSHOT_BYTES", 1000)
    monkeypatch.setattr(Snapshot, "read_state", record_read)
    with pytest.raises(VerificationError, match="another state"):
        replay_export(split_export, thread_count=8)
    assert read_paths and path not in read_paths
