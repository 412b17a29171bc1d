"""`retire` signs the statement that stands in for a finished run's servers."""

import shutil
from contextlib import ExitStack

from roundledger.cli.orders import query_cluster
from roundledger.ledger.retirement import UNSETTLED_REASON
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.succession import retirement
from roundledger.protocol.api.related_runs import GET_VERDICTS, VerdictsRead
from roundledger.protocol.closing import ClosingReason, verify_closing
from roundledger.protocol.replies import InvalidRequestError
from roundledger.storage.closing_files import CLOSING_NAME, read_closing_file
from tests.owner.test_restore import create_synthetic_run, pause_after_round
from tests.support.commands import (
    create_small_run,
    edit_run_file,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def refuse_orders(monkeypatch, *reasons):
    """Let the next attempts of `retire` fail with `reasons`."""
    issue_actions, remaining = retirement.issue_actions, list(reasons)

    async def issue_or_refuse(*arguments):
        if remaining:
            raise InvalidRequestError(remaining.pop(0))
        return await issue_actions(*arguments)

    monkeypatch.setattr(retirement, "issue_actions", issue_or_refuse)
    monkeypatch.setattr(retirement, "RETRY_INTERVAL_SECONDS", 0)


def test_only_an_ended_run_is_retired_and_its_verdicts_are_then_fixed(tmp_path, monkeypatch):
    run = create_small_run(path := tmp_path / "run", replica_count=1).run
    with start_cluster(path), start_volunteer(path, "host"):
        wait_for_status(path, lambda status: status["final_round"] >= 2)
        assert "roundledger end" in run_failing("retire", path)
        run_json("withdraw", path, 1, "--reason", "bad rate")
        run_json("end", path)
        # Only the refusal for a further batch of rechecks is retried.
        refuse_orders(monkeypatch, UNSETTLED_REASON, "another reason", UNSETTLED_REASON)
        assert "another reason" in run_command("retire", path).stderr
        report = run_json("retire", path)
        assert report == run_json("retire", path)
        assert report["final_round"] == run_json("status", path)["final_round"]
        assert "retired" in run_failing("withdraw", path, 2, "--reason", "too late")
    closing = read_closing_file(path / CLOSING_NAME)
    verify_closing(closing, run.run_id, run.manifest.owner_key)
    statement = closing.body
    assert statement.reason is ClosingReason.RETIRED
    assert statement.fully_verified_round == statement.final_round == report["final_round"]
    assert [item.reason for item in statement.withdrawals] == ["bad rate"]


def test_successor_needs_no_servers_of_a_retired_parent(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    create_small_run(old, replica_count=1)
    text_path = tmp_path / "text"
    text_path.write_bytes(
        Owner(old).directory.get_node_directory("aggregator-0").dataset_path.read_bytes()
    )
    with ExitStack() as successor:
        with start_cluster(old):
            with start_volunteer(old, "host"):
                wait_for_status(old, lambda status: status["final_round"])
                run_json("hand-over", old, new, "--draft")
                edit_run_file(new, first_port=find_free_ports(), text_file=f'"{text_path}"')
                run_id = run_json("hand-over", old, new)["run_id"]
            successor.enter_context(start_nodes(new))
            assert run_json("retire", old)["successor_run_id"] == run_id
        run_json("submit", new, old / CLOSING_NAME)
        with start_volunteer(new, "next-host"):
            wait_for_status(new, lambda status: status["final_round"])
            options = "--fully-verified", "--output", tmp_path / "checkpoint"
            run_json("fetch", *list_reader_options(new), *options)
            run_json("hand-over", new, tmp_path / "third")


def test_run_finds_the_restored_run_at_its_successors_urls(tmp_path):
    first, lost, restored = (tmp_path / name for name in ("first", "lost", "restored"))
    create_synthetic_run(first, first_port=find_free_ports())
    with start_nodes(first), start_volunteer(first, "host"):
        wait_for_status(first, lambda status: status["final_round"])
        run_json("hand-over", first, lost, "--draft")
        edit_run_file(lost, first_port=find_free_ports())
        run_json("hand-over", first, lost)
        with start_nodes(lost):
            pause_after_round(lost, 1)
            run_json("backup", lost, tmp_path / "backup")
        shutil.rmtree(lost)
        run_id = run_json("restore", tmp_path / "backup", restored)["run_id"]
        with start_nodes(restored), start_volunteer(restored, "next-host"):
            run_json("resume", restored)
            wait_for_status(restored, lambda status: status["final_round"])
            report = run_json("fetch", *list_reader_options(first), "--output", tmp_path / "out")
            assert report["run_id"] == run_id
            reply = query_cluster(
                RunDirectory(restored),
                lambda session: session.call_replica(GET_VERDICTS, VerdictsRead()),
            )
            assert reply.report.notice.body.earlier_run_ids == (Owner(first).run.run_id,)
            assert run_json("retire", first)["successor_run_id"] == run_id
