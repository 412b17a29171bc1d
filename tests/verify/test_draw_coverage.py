"""The unsigned parts of an export cannot keep replay from checking a draw."""

import shutil

import pytest

from roundledger.ledger.snapshots import encode_canonical_state
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.entries import Entry, RevealBeacon
from roundledger.protocol.errors import VerificationError
from roundledger.storage.local_files import write_file
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.exporting.export_index import write_index
from roundledger.verify.replaying.draws import SpanDraws
from roundledger.verify.replaying.replay import replay_export
from roundledger.verify.replaying.snapshots import Snapshot
from tests.support.commands import run_command
from tests.verify.test_selective_replay import selective_run  # noqa: F401


@pytest.fixture
def directory(selective_run, tmp_path):  # noqa: F811
    return open_export(shutil.copytree(selective_run.export, tmp_path / "export"), None)


def read_ledger(directory):
    return list(directory.iterate_entries(directory.read_certificate().finalization.as_of))


def is_reveal(entry):
    return entry and isinstance(decode(entry, Entry).command, RevealBeacon)


def split_before_reveals(directory, padding):
    ledger, state, snapshots, start = read_ledger(directory), create_state(directory.run), [], 0
    for entry in ledger:
        if is_reveal(entry):
            directory.write_segment(start + 1, [*ledger[start : state.log_index], *padding])
            data, start = encode_canonical_state(state), state.log_index
            snapshots.append(Snapshot(start, hash_object(data)))
            write_file(snapshots[-1].get_path(directory), data)
        apply_entry(state, entry)
    directory.write_segment(start + 1, ledger[start:])
    write_index(directory, snapshots)


def test_spans_that_end_before_each_reveal_check_every_draw(directory):
    expected = replay_export(directory.root)
    split_before_reveals(directory, [])
    assert replay_export(directory.root) == expected
    assert expected.checked_counts["audit_draws"] > 0 == expected.unchecked_draw_count


def test_replay_says_that_the_replicas_committed_to_the_beacon(directory, finished_run):
    assert (
        "Not checked: that the replicas did not choose"
        in run_command("replay", directory.root).stdout
    )
    assert not replay_export(finished_run.export).has_renewed_beacon  # A version 1 run.


def test_segment_with_entries_after_its_snapshot_is_refused(directory):
    split_before_reveals(directory, [b""] * 1000)
    with pytest.raises(VerificationError, match=r"continues after the snapshot|hash chain"):
        replay_export(directory.root)


def count_draws(directory, ledger, later_entries):
    """Check the span of `ledger`, which `later_entries` follow."""
    directory.write_segment(1, [*ledger, *later_entries])
    state = create_state(directory.run)
    draws = SpanDraws(directory, state, len(ledger) + len(later_entries))
    for entry in draws.check_entries(ledger):
        apply_entry(state, entry)
    return draws.checker.checked_count, draws.checker.unchecked_counts.total()


def test_rejected_reveals_hide_no_true_one(directory):
    ledger = read_ledger(directory)
    stop = next(index for index, entry in enumerate(ledger) if is_reveal(entry))
    false_reveals = [encode(Entry(0, RevealBeacon(bytes(32))))] * 100
    checked_count, _ = count_draws(directory, ledger[:stop], [*false_reveals, *ledger[stop:]])
    assert checked_count and count_draws(directory, ledger[:stop], []) == (0, checked_count)
