"""`verify` and `proof`."""

from __future__ import annotations

from collections.abc import Awaitable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import (
    AncestorKeysOption,
    AncestorUrlsOption,
    ClosingsOption,
    OwnerKeyOption,
    OwnerWitnessesOption,
    SkipAncestorsOption,
    SkipFreshnessOption,
    UrlArgument,
    WitnessesOption,
    check_encodable,
    parse_ancestor_sources,
    query_run,
)
from roundledger.cli.exit_statuses import exit_with_result, format_failures
from roundledger.cli.options import JsonOption, check_new_file, parse_owner_key
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError, ForkError, RoundledgerError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.protocol.manifest import Run
    from roundledger.verify.evidence.ancestry import AncestorSources
    from roundledger.verify.evidence.findings import Findings
    from roundledger.verify.evidence.proof_files import Evidence
    from roundledger.verify.evidence.witnesses import WitnessPolicy


def check_file(
    file: Annotated[Path, typer.Argument(help="A proof file, or a checkpoint from `fetch`.")],
    owner_key: OwnerKeyOption,
    url: Annotated[str | None, typer.Option(help="Ask this replica for newer advisories.")] = None,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    closing_paths: ClosingsOption = None,
    skip_ancestors: Annotated[
        bool, typer.Option("--skip-ancestors", help="With --url: ask about this run only.")
    ] = False,
    witnesses: WitnessesOption = None,
    owner_witnesses: OwnerWitnessesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Check a file, trusting only the owner's key.

    The exit status is 1 if it is not valid, 3 if its round has an advisory, 4 if the server has a
    fork of its ledger, and 5 if no majority of replicas answered --url, or of witnesses cosigned.
    """
    from roundledger.verify.evidence.findings import CHECK_DESCRIPTIONS, verify_file
    from roundledger.verify.evidence.witnesses import parse_witness_policy

    policy = parse_witness_policy(witnesses or (), owner_witnesses)
    findings = verify_file(file, parse_owner_key(owner_key))
    sources = parse_ancestor_sources(ancestor_urls, ancestor_keys, closing_paths, allows_fork=True)
    findings, failures = findings.add_closings(sources.closings), list[Exception]()
    if url is not None:
        if not (findings.certificate or findings.unattributed):
            raise ConfigurationError(f"--url does not apply to a proof of {findings.kind}")
        findings = _ask_replicas(findings, url, failures)
    _check_closing_keys(findings, failures)
    if (
        findings.certificate
        and (url is not None or ancestor_urls or closing_paths)
        and not skip_ancestors
    ):
        findings = _ask_ancestors(findings, sources)
        failures += findings.ancestry.list_failures()
    if url is None:
        _check_closings_are_used(findings, sources, closing_paths or [])
    if policy:
        findings = _ask_witnesses(findings, policy, file, failures)
    lines = (
        *(f"Checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_run),
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_not_run),
    )
    fields = {"checks_run": findings.checks_run, **format_failures(failures)}
    _print_findings(findings, fields, lines, as_json)
    if findings.kind == "fork":
        failures.append(ForkError(f"{file} proves a fork"))
    exit_with_result(failures, has_advisory=findings.has_advisory)


def _check_closing_keys(findings: Findings, failures: list[Exception]) -> None:
    from roundledger.verify.evidence.closings import check_closing_keys

    try:
        if findings.certificate:
            check_closing_keys(findings.certificate, is_stored="ledger" not in findings.checks_run)
    except RoundledgerError as error:
        failures.append(error)


def _check_closings_are_used(
    findings: Findings, sources: AncestorSources, paths: list[Path]
) -> None:
    """The statements of all runs have one file name, so a wrong one must not pass for the run's."""
    from roundledger.protocol.manifest import compute_run_id

    own_closings = findings.certificate.closings if findings.certificate else ()
    if any(item in own_closings for item in sources.closings):
        return
    ancestry = findings.ancestry
    run_ids = [item.run_id for item in (*ancestry.list_statuses(), ancestry.unchecked) if item]
    for path, closing in zip(paths, sources.closings, strict=True):
        if (run_id := compute_run_id(closing.body.certificate.manifest.body)) not in run_ids:
            raise ConfigurationError(
                f"{path} closes run {run_id.hex()}, and does not apply to this {findings.kind} of "
                f"run {findings.run.run_id.hex()}"
            )


def _print_findings(
    findings: Findings, fields: Mapping[str, object], lines: Sequence[str], as_json: bool
) -> None:
    from roundledger.verify.checkpoints.model_card import (
        describe_ancestry,
        describe_audits,
        describe_ending,
        describe_losses,
    )

    finalization = findings.certificate.finalization if findings.certificate else None
    report = {
        "kind": findings.kind,
        "run_id": findings.run.run_id,
        "statement": findings.statement,
        "checks_not_run": findings.checks_not_run,
        "has_advisory": findings.has_advisory,
        "finalization": finalization,
        "ancestors": findings.ancestry.get_finalizations(),
        "successor_urls": findings.certificate.successor_urls if findings.certificate else (),
        **fields,
    }
    print_report(
        report,
        findings.statement,
        f"Run: {findings.run.run_id.hex()}",
        *(describe_audits(finalization) if finalization else ()),
        *describe_losses(findings.certificate),
        *describe_ancestry(findings.ancestry),
        *describe_ending(findings.certificate),
        *lines,
        as_json=as_json,
    )


def _ask_replicas(findings: Findings, url: str, failures: list[Exception]) -> Findings:
    """Add a server's failure to `failures` instead of raising it: what the file proves holds."""
    from roundledger.protocol.replies import UnavailableError
    from roundledger.verify.evidence.findings import (
        FalseAccusationError,
        refresh_findings,
        refresh_from_successor,
    )

    def ask_run(session: Session, run: Run) -> Awaitable[Findings]:
        if run.run_id == findings.run.run_id:
            return refresh_findings(session, findings)
        return refresh_from_successor(session, run, findings)

    message = "the run's successor did not confirm that it has logged no further advisory"
    try:
        findings = query_run(url, findings.run.manifest.owner_key.hex(), ask_run)
    except (ForkError, FalseAccusationError) as error:
        failures.append(error)
        return findings
    except RoundledgerError as error:
        message = str(error)
    if ("newer_advisories" if findings.certificate else "replica_keys") not in findings.checks_run:
        failures.append(UnavailableError(message))
    return findings


def _ask_ancestors(findings: Findings, sources: AncestorSources) -> Findings:
    import asyncio

    from roundledger.verify.evidence.ancestry import fetch_ancestry

    manifest, stored = findings.run.manifest, findings.ancestry
    return findings.add_ancestry(
        asyncio.run(fetch_ancestry(manifest, sources, stored, stored.logged))
    )


def _ask_witnesses(
    findings: Findings, policy: WitnessPolicy, path: Path, failures: list[Exception]
) -> Findings:
    import asyncio

    from roundledger.verify.evidence.witnesses import UnwitnessedError, fetch_note, read_note

    if not findings.certificate:
        raise ConfigurationError(f"witnesses do not apply to a proof of {findings.kind}")
    try:
        asyncio.run(fetch_note(findings.certificate, policy, read_note(path)))
    except (ForkError, UnwitnessedError) as error:
        failures.append(error)
        return findings
    return findings.add_check("witnesses")


def download_proof(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    participant: Annotated[
        int, typer.Option(min=0, callback=check_encodable, help="The index of a host or auditor.")
    ],
    output: Annotated[Path, typer.Option(help="The file to write.")],
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=1, callback=check_encodable, help="A final round with the host's work."
        ),
    ] = None,
    is_absent: Annotated[
        bool, typer.Option("--absent", help="With --round: prove that it has no work of the host.")
    ] = False,
    is_credit: Annotated[bool, typer.Option("--credit", help="Prove the total credit.")] = False,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    closing_paths: ClosingsOption = None,
    skip_ancestors: SkipAncestorsOption = False,
    skip_freshness: SkipFreshnessOption = False,
    as_json: JsonOption = False,
) -> None:
    """Download the proof that convicted a participant, or one of its work.

    The exit status is 3 if the proof's round has an advisory or is withdrawn, and 5 if the replicas
    or an earlier run do not confirm that it has none. The file is complete in both cases.
    """
    from roundledger.protocol.identifiers import ParticipantIndex
    from roundledger.verify import downloads
    from roundledger.verify.evidence.absence import fetch_absence_evidence
    from roundledger.verify.evidence.findings import (
        CHECK_DESCRIPTIONS,
        fetch_current_credit,
        verify_evidence,
    )
    from roundledger.verify.evidence.proof_files import write_proof_file

    async def fetch_evidence(session: Session, run: Run) -> Evidence:
        if is_credit:
            fetch_credit = (
                downloads.fetch_credit_evidence if skip_freshness else fetch_current_credit
            )
            return await fetch_credit(session, run, ParticipantIndex(participant))
        if round_number is None:
            return await downloads.fetch_conviction_evidence(
                session, run, ParticipantIndex(participant)
            )
        if is_absent:
            return await fetch_absence_evidence(
                session, run, round_number, ParticipantIndex(participant)
            )
        return await downloads.fetch_inclusion_evidence(
            session, round_number, ParticipantIndex(participant)
        )

    if (is_absent and round_number is None) or (is_credit and round_number):
        raise ConfigurationError("--absent needs --round, and --credit excludes it")
    check_new_file(output)
    sources = parse_ancestor_sources(ancestor_urls, ancestor_keys, closing_paths, allows_fork=True)
    evidence = query_run(url, owner_key, fetch_evidence)
    findings = verify_evidence(evidence, parse_owner_key(owner_key))
    failures, unanswered = list[Exception](), list[str]()
    if findings.certificate:
        findings = _ask_replicas(findings.add_closings(sources.closings), url, failures)
        if forks := [item for item in failures if isinstance(item, ForkError)]:
            raise forks[0]
        if failures:
            unanswered = ["newer_advisories"]
        if skip_freshness:
            failures.clear()
        _check_closing_keys(findings, failures)
        findings = _ask_ancestors(findings, sources)
        failures += findings.ancestry.list_failures(allows_silence=skip_ancestors)
    write_proof_file(output, evidence)
    lines = (
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in unanswered),
        f"Wrote the proof to {output}.",
    )
    _print_findings(findings, {"file": str(output), **format_failures(failures)}, lines, as_json)
    exit_with_result(failures, has_advisory=findings.has_advisory)
