"""Replays a history's export, and re-executes the rounds that were derived again."""

from pathlib import Path

from roundledger.harness.checker.interpreter import interpret_ledger
from roundledger.harness.checker.oracle import check_rederived_rounds
from roundledger.harness.checker.participants import check_conviction
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation, ViolationError, ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.harness.loadtest import history
from roundledger.network.runtime import count_usable_cores
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.manifest import verify_manifest
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.replaying.replay import ReplayReport, replay_export


def check_export(directory: Path, timeline: Timeline | None = None) -> list[Violation]:
    summary, log = history.read_summary(directory), ViolationLog()
    if summary.export_directory is None:
        return []
    run = verify_manifest(summary.manifest, summary.manifest.body.owner_key)
    export = ExportDirectory(directory / summary.export_directory, run)
    if report := _replay_export(export, log):
        ledger = derive_decisions(run, history.iterate_entries(directory))
        timeline = timeline or interpret_ledger(summary, ledger, ViolationLog())
        try:
            if _compare_replay(timeline, report, log):
                check_rederived_rounds(timeline, export, set(summary.fake_headers), log)
        except VerificationError as error:
            log.add_violation(Check.CLEAN_LINEAGE, f"the export lacks an input: {error}")
    return log.violations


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
