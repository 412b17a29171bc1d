"""`export` and `replay`."""

from __future__ import annotations

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import (
    AncestorKeysOption,
    AncestorUrlsOption,
    ClosingsOption,
    OptionalOwnerKeyOption,
    OwnerKeyOption,
    SkipAncestorsOption,
    SkipFreshnessOption,
    check_encodable,
    parse_ancestor_sources,
    query_run,
    show_progress,
)
from roundledger.cli.exit_statuses import exit_with_result, format_failures
from roundledger.cli.options import JsonOption, parse_owner_key
from roundledger.cli.output import print_report
from roundledger.network.runtime import count_usable_cores

if TYPE_CHECKING:
    from roundledger.verify.replaying.replay import ReplayReport

ExportArgument = Annotated[Path, typer.Argument(help="The directory of the export.")]


def download_export(
    directory: ExportArgument,
    url: Annotated[str, typer.Option(help="The URL of any replica.")],
    owner_key: OwnerKeyOption,
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=1, callback=check_encodable, help="Default: the latest final round."
        ),
    ] = None,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    closing_paths: ClosingsOption = None,
    skip_ancestors: SkipAncestorsOption = False,
    skip_freshness: SkipFreshnessOption = False,
    as_json: JsonOption = False,
) -> None:
    """Download all that `replay` needs. Run it again to resume, repair or extend the export.

    The export is also complete with exit status 3, if its round has an advisory or is withdrawn.
    The status is 5 if the replicas or an earlier run do not confirm that it has none.
    """
    from roundledger.verify.checkpoints.model_card import (
        describe_ancestry,
        describe_audits,
        describe_ending,
    )
    from roundledger.verify.evidence.closings import add_closing, check_closing_keys
    from roundledger.verify.evidence.findings import CHECK_DESCRIPTIONS
    from roundledger.verify.exporting.export import export_run

    sources = parse_ancestor_sources(ancestor_urls, ancestor_keys, closing_paths, allows_fork=True)
    with show_progress("Exporting rounds") as report_progress:
        export = partial(
            export_run,
            root=directory,
            round_number=round_number,
            report_progress=report_progress,
            ancestors=sources,
        )
        exported = query_run(url, owner_key, export)
    certificate = add_closing(exported, sources.closings)
    check_closing_keys(certificate, is_stored=False)
    finalization = certificate.finalization
    ancestry = exported.ancestry.add_logged(certificate.list_logged_ancestors())
    failures = [
        *certificate.list_failures(allows_silence=skip_freshness),
        *ancestry.list_failures(allows_silence=skip_ancestors),
    ]
    checks_not_run = certificate.list_unanswered_checks() + ancestry.list_unanswered_checks()
    report = {
        "directory": str(directory),
        "final_rounds": finalization.round_number,
        "final_checkpoint_digest": finalization.checkpoint.compute_digest(),
        "run_id": certificate.run.run_id,
        "finalization": finalization,
        "ancestors": ancestry.get_finalizations(),
        "checks_not_run": checks_not_run,
        **format_failures(failures),
    }
    print_report(
        report,
        f"Exported {finalization.round_number} final rounds to {directory}.",
        f"Run: {certificate.run.run_id.hex()}",
        *describe_audits(finalization),
        *describe_ancestry(ancestry),
        *describe_ending(certificate),
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in checks_not_run),
        as_json=as_json,
    )
    exit_with_result(failures, has_advisory=certificate.has_advisory or ancestry.has_advisory)


def replay_directory(
    directory: ExportArgument,
    reexecute: Annotated[
        bool, typer.Option("--reexecute", help="Also recompute every final contribution.")
    ] = False,
    from_sums: Annotated[
        bool, typer.Option("--from-sums", help="Do not recompute the updates of pruned rounds.")
    ] = False,
    owner_key: OptionalOwnerKeyOption = None,
    checkpoint: Annotated[
        Path | None, typer.Option(help="A checkpoint from `fetch` that the history must give.")
    ] = None,
    threads: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Default: one per core.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check an export's ledger and derive every final checkpoint from it. Needs no server.

    The exit status is 1 on any mismatch, and 3 if the ledger is valid, but the export's round or
    an earlier one has an advisory or is withdrawn.
    """
    from roundledger.verify.replaying.replay import replay_export

    with show_progress("Replaying rounds") as report_progress:
        report = replay_export(
            directory,
            None if owner_key is None else parse_owner_key(owner_key),
            reexecute=reexecute,
            from_sums=from_sums,
            checkpoint=checkpoint,
            thread_count=threads or count_usable_cores(),
            report_progress=report_progress,
        )
    lines = _format_report(report)
    if checkpoint:
        lines.append(
            f"{checkpoint} holds the reproduced weights of round {report.checkpoint_round}."
        )
    if not reexecute:
        lines.append("Not checked: that each contribution is correct (pass --reexecute).")
    if count := report.unchecked_sum_count:
        lines.append(
            f"Not checked: that the sums of {count:,} pruned rounds are those of their signed "
            "updates (omit --from-sums)."
        )
    if count := report.unchecked_draw_count:
        lines.append(f"Not checked: {count:,} audit draws whose secret the ledger never reveals.")
    if report.has_renewed_beacon:
        lines.append(
            "Not checked: that the replicas did not choose the audits' beacon chain "
            "(its commitment is theirs, not the owner's)."
        )
    if report.ancestry.certificates or report.ancestry.unchecked:
        lines.append("Not checked: the rounds of ancestor runs (replay an export of each).")
    if owner_key is None:
        lines.append(f"Not checked: that {report.owner_key.hex()} is the owner (pass --owner-key).")
    lines.append("Not checked: advisories logged after the export (repeat `roundledger export`).")
    fields = vars(report) | {
        "ancestors": report.ancestry.get_finalizations(),
        "fakes": list(map(vars, report.fakes)),
        "unchecked_ancestor": report.ancestry.unchecked,
    }
    del fields["ancestry"]
    print_report(fields, *lines, as_json=as_json)
    # The export's ledger can go on beyond its round, and later rounds say nothing about it.
    affected_rounds = [
        *(item.slot.round_number for item in report.advisories),
        *(item.first_round for item in report.withdrawals),
        *(item.round_number for item in report.fakes),
    ]
    has_advisory = any(number <= report.final_rounds for number in affected_rounds)
    exit_with_result([], has_advisory=has_advisory or report.ancestry.has_advisory)


def _format_report(report: ReplayReport) -> list[str]:
    from roundledger.verify.checkpoints.model_card import (
        describe_advisory,
        describe_ancestry,
        describe_withdrawal,
    )

    counts = (
        f"{name.replace('_', ' ')} {count:,}" for name, count in report.checked_counts.items()
    )
    return [
        f"Reproduced {report.final_rounds} final rounds of run {report.run_id.hex()}.",
        f"Final checkpoint: {report.final_checkpoint_digest.hex()}",
        f"Contributions without a standing audit: {report.unaudited_count:,}.",
        f"Checked: {'; '.join(counts)}.",
        *(
            f"Convicted: participant {item.participant_index}, for {item.offence} in round "
            f"{item.slot.round_number}{outcome}."
            for outcome, convictions in (
                (", and pardoned", [item.conviction for item in report.pardons]),
                (", and readmitted on probation", [item.conviction for item in report.probations]),
                ("", report.convictions),
            )
            for item in convictions
        ),
        *(
            f"Not re-executed: host {slot.host_index} in round {slot.round_number}, "
            "which read data that the owner has removed."
            for slot in report.skipped_slots
        ),
        *(
            f"Not checked: the referee's verdict on host {slot.host_index} in round "
            f"{slot.round_number}, because the export lacks its abandoned base."
            for slot in report.unchecked_verdict_slots
        ),
        *(
            f"Re-execution differs for host {item.host_index} in round {item.round_number}: it is "
            "a fake, unless this machine or its plug-in is at fault. "
            + (
                "That round is later than the export's."
                if item.round_number > report.final_rounds
                else "The servers pruned that round, so its checkpoint was derived from their sum."
            )
            for item in report.fakes
        ),
        *map(describe_advisory, report.advisories),
        *map(describe_withdrawal, report.withdrawals),
        *describe_ancestry(report.ancestry),
    ]
