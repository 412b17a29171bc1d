"""Runs every check on one history."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import chain
from pathlib import Path

from roundledger.harness.checker.calls import CallChecker
from roundledger.harness.checker.effects import ObservedEffects
from roundledger.harness.checker.interpreter import LedgerInterpreter
from roundledger.harness.checker.oracle import check_rederived_rounds
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation, ViolationLog
from roundledger.harness.loadtest import history
from roundledger.harness.loadtest.plan import read_plan
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Entry
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.history import Conviction
from roundledger.protocol.manifest import verify_manifest
from roundledger.verify.export_directory import ExportDirectory
from roundledger.verify.replay import ReplayReport, replay_export


def check_history(directory: Path) -> list[Violation]:
    """Return the first violations of each check. The calls are streamed from disk, twice."""
    summary, log = history.read_summary(directory), ViolationLog()
    run = verify_manifest(summary.manifest, summary.manifest.body.owner_key)
    export = report = None
    if summary.export_directory is not None:
        export = ExportDirectory(directory / summary.export_directory, run)
        report = _replay_export(export, log)

    timeline = check_ledger_and_calls(
        summary,
        list(history.iterate_entries(directory)),
        partial(history.iterate_calls, directory),
        report.convictions if report else (),
        read_plan(directory).scenario.run.nodes.replica.report_timeout_ms,
        log,
    )
    if export and report and _compare_replay(timeline, report, log):
        check_rederived_rounds(timeline, export, set(summary.fake_headers), log)
    state = timeline.states[-1]
    final_round, last_round = state.final.round_number, state.terms.last_round
    if final_round != last_round:
        log.add_violation(Check.PROGRESS, f"only {final_round} of {last_round} rounds are final")
    return log.violations


def check_ledger_and_calls(
    summary: history.Summary,
    encoded_entries: Sequence[bytes],
    iterate_calls: Callable[[], Iterable[history.Call]],
    replayed_convictions: Iterable[Conviction],
    report_timeout_ms: int,
    log: ViolationLog,
) -> Timeline:
    """Run the checks that need no export, and return the timeline of the ledger."""
    ledger = [decode(entry, Entry) if entry else None for entry in encoded_entries]
    effects = ObservedEffects(ledger, iterate_calls(), replayed_convictions)
    timeline = Timeline(verify_manifest(summary.manifest, summary.manifest.body.owner_key))
    interpreter = LedgerInterpreter(timeline, effects, log)
    for encoded_entry, entry in zip(encoded_entries, ledger, strict=True):
        interpreter.apply_entry(encoded_entry, entry)

    _check_convictions(timeline, effects, summary, log)
    _check_passes_of_fakes(timeline, summary, log)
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
    final = timeline.states[-1].final
    update_count = sum(len(attempt.slots) for attempt in timeline.list_final_attempts())
    expected = (final.round_number, update_count, final.checkpoint_digest.hex())
    replayed_count = report.checked_counts["stored_updates"]
    actual = (report.final_rounds, replayed_count, report.final_checkpoint_digest.hex())
    if actual != expected:
        message = f"replay gives (rounds, updates, checkpoint)={actual}, expected {expected}"
        log.add_violation(Check.REPLAY, message)
    return actual == expected


def _check_convictions(
    timeline: Timeline, effects: ObservedEffects, summary: history.Summary, log: ViolationLog
) -> None:
    reported = {(item.participant_index, item.log_index) for item in effects.convictions}
    honest = {truth.participant_index for truth in summary.participants if truth.is_honest}
    for participant_index, log_index in sorted(reported | timeline.conviction_indexes.items()):
        subject = f"participant {participant_index} was convicted at log_index={log_index}"
        if participant_index in honest:
            log.add_violation(Check.HONEST_NOT_CONVICTED, f"honest {subject}")
        if timeline.conviction_indexes.get(participant_index) != log_index:
            log.add_violation(Check.CONVICTION_EVIDENCE, f"{subject}, which proves no offence")


def _check_passes_of_fakes(timeline: Timeline, summary: history.Summary, log: ViolationLog) -> None:
    cheaters = {truth.participant_index for truth in summary.participants if not truth.is_honest}
    for accepted in chain(*map(timeline.list_acceptances, summary.fake_headers)):
        for log_index, auditor_index in accepted.passes:
            if auditor_index not in cheaters:
                message = f"an honest auditor or a referee passed a fake at {log_index=}"
                log.add_violation(Check.REQUIRED_AUDITS, message)
