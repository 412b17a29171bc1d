"""`verify` and `proof`."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import OwnerKeyOption, UrlArgument, query_run
from roundledger.cli.options import JsonOption, check_new_file, parse_owner_key
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.session import Session
    from roundledger.protocol.manifest import Run
    from roundledger.verify.proof_files import Evidence

ADVISORY_EXIT_STATUS = 3


def check_file(
    file: Annotated[Path, typer.Argument(help="A proof file, or a checkpoint from `fetch`.")],
    owner_key: OwnerKeyOption,
    url: Annotated[str | None, typer.Option(help="Ask this replica for newer advisories.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Check a file, trusting only the owner's key.

    The exit status is 1 if it is not valid, and 3 if it is valid but its round has an advisory.
    """
    from roundledger.verify import downloads
    from roundledger.verify.findings import CHECK_DESCRIPTIONS, verify_file
    from roundledger.verify.model_card import describe_audits

    findings = verify_file(file, parse_owner_key(owner_key))
    if url is not None:
        if (known := findings.certificate) is None:
            raise ConfigurationError(f"--url does not apply to a proof of {findings.kind}")
        findings = findings.replace_certificate(
            query_run(
                url, owner_key, lambda session, _: downloads.refresh_certificate(session, known)
            )
        )
    finalization = findings.certificate.finalization if findings.certificate else None
    report = {
        "kind": findings.kind,
        "run_id": findings.run.run_id,
        "statement": findings.statement,
        "checks_run": findings.checks_run,
        "checks_not_run": findings.checks_not_run,
        "finalization": finalization,
    }
    print_report(
        report,
        findings.statement,
        f"Run: {findings.run.run_id.hex()}",
        *(describe_audits(finalization) if finalization else ()),
        *(f"Checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_run),
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in findings.checks_not_run),
        as_json=as_json,
    )
    if finalization and finalization.advisories:
        raise typer.Exit(ADVISORY_EXIT_STATUS)


def download_proof(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    participant: Annotated[int, typer.Option(min=0, help="The index of a host or auditor.")],
    output: Annotated[Path, typer.Option(help="The file to write.")],
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="A final round with the host's work.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Download the proof that convicted a participant or, with --round, an inclusion proof."""
    from roundledger.verify import downloads
    from roundledger.verify.findings import verify_evidence
    from roundledger.verify.proof_files import write_proof_file

    async def fetch_evidence(session: Session, run: Run) -> Evidence:
        if round_number is None:
            return await downloads.fetch_conviction_evidence(session, run, participant)
        return await downloads.fetch_inclusion_evidence(session, round_number, participant)

    check_new_file(output)
    evidence = query_run(url, owner_key, fetch_evidence)
    findings = verify_evidence(evidence, parse_owner_key(owner_key))
    write_proof_file(output, evidence)
    report = {"kind": findings.kind, "statement": findings.statement, "file": str(output)}
    print_report(report, findings.statement, f"Wrote the proof to {output}.", as_json=as_json)
