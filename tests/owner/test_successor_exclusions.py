"""`data exclude` also reaches the runs that hand-overs have created, or fails."""

from functools import partial

from roundledger.owner.takedown import successors
from roundledger.owner.takedown.documents import read_signed_ranges
from roundledger.protocol.orders import ExcludeData
from roundledger.protocol.takedowns import ChunkRange
from tests.owner import test_hand_over
from tests.owner.test_hand_over import DOCUMENT, TEXT, edit_run_file
from tests.support.commands import (
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports

old = test_hand_over.old


def hand_over(parent, path):
    run_json("hand-over", parent, path, "--draft")
    edit_run_file(path, first_port=find_free_ports())
    run_json("hand-over", parent, path)
    return path


def list_excluded_ranges(path):
    actions = (order.body.action for order in list_orders(path))
    return [action.ranges for action in actions if isinstance(action, ExcludeData)]


def test_exclusion_reaches_every_successor_at_its_own_offsets(old, tmp_path):
    second = hand_over(old, tmp_path / "second")
    with start_nodes(second), start_volunteer(second, "next-host"):
        wait_for_status(second, lambda status: status["final_round"])
        (tmp_path / "text").write_text(TEXT[8000:20_000])
        with start_nodes(third := hand_over(second, tmp_path / "third")):
            (tmp_path / "kept").write_text(DOCUMENT)
            (tmp_path / "deleted").write_text(TEXT[30_000:30_100])
            options = "--document", tmp_path / "kept", "--document", tmp_path / "deleted"
            for _ in range(2):
                run_json("data", "exclude", old, *options)
            assert list_excluded_ranges(second) == [(ChunkRange(2, 3), ChunkRange(7, 8))]
            assert list_excluded_ranges(third) == [(ChunkRange(0, 1),)]
            for path in (second, third):  # `restore` reads these records.
                assert [read_signed_ranges(path / "owner")] == list_excluded_ranges(path)

            result = run_command("data", "exclude", old, "--bytes", "0-99")
            assert result.returncode and "has another dataset" in result.stderr
            assert list_excluded_ranges(second)[1:] == [(ChunkRange(0, 1),)]
    assert len(list(old.rglob("owner.key"))) == 1


def test_exclusion_fails_while_the_successor_is_silent(old, tmp_path, monkeypatch):
    hand_over(old, tmp_path / "new")
    connect_run = partial(successors.connect_run, retry_timeout_ms=1)
    monkeypatch.setattr(successors, "connect_run", connect_run)
    arguments = "data", "exclude", old, "--bytes", "0-99"
    assert "may still train" in run_command(*arguments).stderr
    assert list_excluded_ranges(old) == [(ChunkRange(0, 1),)]
    assert "may still train" in run_failing(*arguments)
    run_json(*arguments, "--skip-related-runs")
