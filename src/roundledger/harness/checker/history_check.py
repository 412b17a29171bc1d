"""Runs every check on one history."""

from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from roundledger.harness.checker.calls import CallChecker
from roundledger.harness.checker.inputs import Decision, GroundTruth
from roundledger.harness.checker.interpreter import LedgerInterpreter
from roundledger.harness.checker.oracle import check_rederived_rounds
from roundledger.harness.checker.participants import check_conviction
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation, ViolationError, ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.harness.loadtest import history
from roundledger.harness.loadtest.plan import read_plan
from roundledger.network.runtime import count_usable_cores
from roundledger.planning.intervals import scale_timeout_ms
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.manifest import verify_manifest
from roundledger.verify.export_directory import ExportDirectory
from roundledger.verify.replay import ReplayReport, replay_export


def check_history(directory: Path) -> list[Violation]:
    """Return the first violations of each check. The calls are streamed from disk."""
    summary, log = history.read_summary(directory), ViolationLog()
    run = verify_manifest(summary.manifest, summary.manifest.body.owner_key)
    export = report = None
    if summary.export_directory is not None:
        export = ExportDirectory(directory / summary.export_directory, run)
        report = _replay_export(export, log)

    replica_settings = read_plan(directory).scenario.run.nodes.replica
    timeline = check_ledger_and_calls(
        summary,
        derive_decisions(run, history.iterate_entries(directory)),
        partial(history.iterate_calls, directory),
        scale_timeout_ms(run.manifest, replica_settings.report_timeout_ms),
        log,
    )
    if export and report and _compare_replay(timeline, report, log):
        try:
            check_rederived_rounds(timeline, export, set(summary.fake_headers), log)
        except VerificationError as error:
            log.add_violation(Check.CLEAN_LINEAGE, f"the export lacks an input: {error}")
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
    timeline = Timeline(verify_manifest(summary.manifest, summary.manifest.body.owner_key))
    honest_indexes = {item.participant_index for item in summary.participants if item.is_honest}
    truth = GroundTruth(honest_indexes, frozenset(summary.fake_headers).__contains__)
    interpreter = LedgerInterpreter(timeline, truth, log)
    for encoded_entry, decision in ledger:
        interpreter.apply_entry(encoded_entry, decision)
    call_checker = CallChecker(timeline, summary, log)
    for call in iterate_calls():
        call_checker.check_call(call)
    call_checker.check_timing(report_timeout_ms)
    return timeline


def _replay_export(export: ExportDirectory, log: ViolationLog) -> ReplayReport | None:
    owner_key = export.run.manifest.owner_key
    try:
        return replay_export(export.root, owner_key, thread_count=count_usable_cores())
    except RoundledgerError as error:
        log.add_violation(Check.REPLAY, str(error))
        return None


def _compare_replay(timeline: Timeline, report: ReplayReport, log: ViolationLog) -> bool:
    """Return whether the export holds the final lineage of the timeline."""
    try:
        for conviction in report.convictions:
            check_conviction(timeline, conviction)
    except ViolationError as error:
        log.add_violation(error.check, f"replay: {error}")
    final = timeline.states[-1].final
    update_count = sum(len(attempt.slots) for attempt in timeline.list_final_attempts())
    expected = (final.round_number, update_count, final.checkpoint_digest.hex())
    replayed_count = sum(
        report.checked_counts[name] for name in ("stored_updates", "pruned_updates")
    )
    actual = (report.final_rounds, replayed_count, report.final_checkpoint_digest.hex())
    if actual != expected:
        message = f"replay gives (rounds, updates, checkpoint)={actual}, expected {expected}"
        log.add_violation(Check.REPLAY, message)
    return actual == expected
