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
    UrlArgument,
    WitnessesOption,
    check_encodable,
    exit_on_fork,
    parse_ancestor_sources,
    query_run,
)
from roundledger.cli.options import JsonOption, check_new_file, parse_owner_key
from roundledger.cli.output import ExitStatus, print_error, print_report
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
    from roundledger.verify.evidence.closings import check_closing_keys
    from roundledger.verify.evidence.findings import (
        CHECK_DESCRIPTIONS,
        FalseAccusationError,
        verify_file,
    )
    from roundledger.verify.evidence.witnesses import parse_witness_policy

    policy = parse_witness_policy(witnesses or (), owner_witnesses)
    findings, failure = verify_file(file, parse_owner_key(owner_key)), None
    sources = parse_ancestor_sources(ancestor_urls, ancestor_keys, closing_paths, allows_fork=True)
    findings = findings.add_closings(sources.closings)
    if url is not None:
        if not (findings.certificate or findings.unattributed):
            raise ConfigurationError(f"--url does not apply to a proof of {findings.kind}")
        findings, failure = _ask_replicas(findings, url)
    if findings.certificate:
        try:
            check_closing_keys(findings.certificate, is_stored="ledger" not in findings.checks_run)
        except RoundledgerError as error:
            failure = failure or error
    if (
        findings.certificate
        and (url is not None or ancestor_urls or closing_paths)
        and not skip_ancestors
    ):
        findings, ancestor_failure = _ask_ancestors(findings, sources)
        if not isinstance(failure, ForkError):
            failure = findings.ancestry.fork or failure or ancestor_failure
    if policy:
        findings, witness_failure = _ask_witnesses(findings, policy, file)
        failure = (
            witness_failure
            if isinstance(witness_failure, ForkError)
            else failure or witness_failure
        )
    lines = (
        *(f"Checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_run),
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_not_run),
    )
    fields = {"checks_run": findings.checks_run, **({"error": str(failure)} if failure else {})}
    _print_findings(findings, fields, lines, as_json)
    if failure:
        print_error(failure, as_json=False)
    if isinstance(failure, ForkError) or findings.kind == "fork":
        raise typer.Exit(ExitStatus.FORK)
    if isinstance(failure, FalseAccusationError):
        raise typer.Exit(ExitStatus.FAILURE)
    if findings.has_advisory or failure:
        raise typer.Exit(ExitStatus.ADVISORY if findings.has_advisory else ExitStatus.UNAVAILABLE)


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


def _ask_replicas(findings: Findings, url: str) -> tuple[Findings, RoundledgerError | None]:
    """Return a server's failure instead of raising it: what the file proves still holds."""
    from roundledger.verify.evidence.findings import refresh_findings, refresh_from_successor

    def ask_run(session: Session, run: Run) -> Awaitable[Findings]:
        is_own = run.run_id == findings.run.run_id
        return (refresh_findings if is_own else refresh_from_successor)(session, findings)

    owner_key = findings.run.manifest.owner_key.hex()
    try:
        current = query_run(url, owner_key, ask_run)
    except RoundledgerError as error:
        is_closed = findings.certificate and findings.certificate.closing
        return findings, None if is_closed and not isinstance(error, ForkError) else error
    return current, None


def _ask_ancestors(
    findings: Findings, sources: AncestorSources
) -> tuple[Findings, RoundledgerError | None]:
    import asyncio

    from roundledger.verify.evidence.ancestry import fetch_ancestry

    logged = findings.certificate.list_logged_ancestors() if findings.certificate else ()
    ancestry = asyncio.run(
        fetch_ancestry(findings.run.manifest, sources, findings.ancestry, logged)
    )
    findings = findings.add_ancestry(ancestry)
    try:
        ancestry.require_checked()
    except RoundledgerError as error:
        return findings, error
    return findings, None


def _ask_witnesses(
    findings: Findings, policy: WitnessPolicy, path: Path
) -> tuple[Findings, RoundledgerError | None]:
    import asyncio

    from roundledger.verify.evidence.witnesses import UnwitnessedError, fetch_note, read_note

    if not findings.certificate:
        raise ConfigurationError(f"witnesses do not apply to a proof of {findings.kind}")
    try:
        asyncio.run(fetch_note(findings.certificate, policy, read_note(path)))
    except (ForkError, UnwitnessedError) as error:
        return findings, error
    return findings.add_check("witnesses"), None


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
    as_json: JsonOption = False,
) -> None:
    """Download the proof that convicted a participant, or one of its work.

    The exit status is 3 if the proof's round has an advisory or is withdrawn.
    """
    from roundledger.protocol.identifiers import ParticipantIndex
    from roundledger.verify import downloads
    from roundledger.verify.evidence.absence import fetch_absence_evidence
    from roundledger.verify.evidence.findings import CHECK_DESCRIPTIONS, verify_evidence
    from roundledger.verify.evidence.proof_files import write_proof_file

    async def fetch_evidence(session: Session, run: Run) -> Evidence:
        if is_credit:
            return await downloads.fetch_credit_evidence(
                session, run, ParticipantIndex(participant)
            )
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
    sources = parse_ancestor_sources(ancestor_urls, ancestor_keys, allows_fork=True)
    evidence = query_run(url, owner_key, fetch_evidence)
    findings = verify_evidence(evidence, parse_owner_key(owner_key))
    unanswered: tuple[str, ...] = ()
    if findings.certificate:
        findings, failure = _ask_replicas(findings, url)
        if isinstance(failure, ForkError):
            raise failure
        findings, _ = _ask_ancestors(findings, sources)
        unanswered = ("newer_advisories",) if failure else ()
    write_proof_file(output, evidence)
    fork = findings.ancestry.fork
    fields = {"file": str(output), **({"error": str(fork)} if fork else {})}
    lines = (
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in unanswered),
        f"Wrote the proof to {output}.",
    )
    _print_findings(findings, fields, lines, as_json)
    exit_on_fork(findings.ancestry)
    if findings.has_advisory:
        raise typer.Exit(ExitStatus.ADVISORY)
