"""Limits of what a successor can know. Each test asserts what the product lacks."""

from roundledger.owner.recovery.history import recover_history, select_round
from tests.owner import test_hand_over, test_restore_history
from tests.owner.test_hand_over import DOCUMENT
from tests.support.commands import run_command, run_json
from tests.support.known_issues import check_precondition, expect_failure

old, script = test_hand_over.old, test_restore_history.script


@expect_failure("whatever recognizes a short document lets anyone guess it")
def test_strangers_run_recognizes_an_excluded_document_among_other_text(old, tmp_path):
    (tmp_path / "document").write_text(DOCUMENT)
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    options = test_hand_over.fetch_parent(old, tmp_path / "checkpoint")
    check_precondition(run_command("init", tmp_path / "a", *options).returncode, "a whole chunk")
    (tmp_path / "text").write_text("other text " * 1000 + DOCUMENT + " more text" * 1000)
    assert run_command("init", tmp_path / "b", *options).returncode


@expect_failure("no source knows of that round")
def test_restore_continues_a_final_round_that_reached_no_source(script):
    sources = [script.save_backup()]
    script.finalize_round()
    assert select_round(recover_history(script.run, sources)) == script.state.final_round
