"""Runs every check on one history."""

from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from roundledger.harness.checker.calls import CallChecker
from roundledger.harness.checker.export_check import check_export
from roundledger.harness.checker.inputs import Decision
from roundledger.harness.checker.interpreter import interpret_ledger
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation, ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.harness.loadtest import history
from roundledger.harness.loadtest.plan import read_plan
from roundledger.harness.processes import start_child
from roundledger.planning.intervals import scale_timeout_ms
from roundledger.protocol.encoding import decode
from roundledger.protocol.manifest import verify_manifest

EXPORT_CHECK_MODULE = "roundledger.harness.checker.export_process"
# From this size of the ledger on, a second process repays its start.
MIN_PARALLEL_LEDGER_BYTES = 2**21


def check_history(directory: Path) -> list[Violation]:
    """Return the first violations of each check. The calls are streamed from disk."""
    summary, log = history.read_summary(directory), ViolationLog()
    run = verify_manifest(summary.manifest, summary.manifest.body.owner_key)
    replica_settings = read_plan(directory).scenario.run.nodes.replica
    is_large = (directory / history.LEDGER_FILE).stat().st_size >= MIN_PARALLEL_LEDGER_BYTES
    with ExitStack() as stack:
        if (
            child := start_child(EXPORT_CHECK_MODULE, [str(directory)], use_pipes=True)
            if is_large
            else None
        ):
            stack.callback(child.kill)
            stack.enter_context(child.stdin)
            stack.enter_context(child.stdout)
        timeline = check_ledger_and_calls(
            summary,
            derive_decisions(run, history.iterate_entries(directory)),
            partial(history.iterate_calls, directory),
            scale_timeout_ms(run.manifest, replica_settings.report_timeout_ms),
            log,
        )
        # A child that fails prints its traceback, and its empty output does not decode.
        violations = (
            decode(child.stdout.read(), list[Violation])
            if child
            else check_export(directory, timeline)
        )
    for violation in violations:
        log.add_violation(violation.check, violation.message)
    state = timeline.states[-1]
    final_round, last_round = state.final.round_number, state.terms.last_round
    if final_round != last_round:
        log.add_violation(Check.PROGRESS, f"only {final_round} of {last_round} rounds are final")
    return log.violations


def check_ledger_and_calls(
    summary: history.Summary,
    ledger: Iterable[tuple[bytes, Decision]],
    iterate_calls: Callable[[], Iterable[history.Call]],
    report_timeout_ms: int,
    log: ViolationLog,
) -> Timeline:
    """Run the checks that need no export, and return the timeline of the ledger."""
    timeline = interpret_ledger(summary, ledger, log)
    call_checker = CallChecker(timeline, summary, log)
    for call in iterate_calls():
        call_checker.check_call(call)
    call_checker.check_timing(report_timeout_ms)
    return timeline
