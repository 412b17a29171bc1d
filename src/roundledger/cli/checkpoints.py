"""`fetch` and `generate`."""

import os
from functools import partial
from pathlib import Path
from typing import Annotated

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
    show_progress,
)
from roundledger.cli.exit_statuses import exit_with_result, format_failures
from roundledger.cli.options import JsonOption
from roundledger.cli.output import print_report

MAX_GENERATED_BYTES = 100_000


def download_checkpoint(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    output: Annotated[Path, typer.Option(help="The directory to write.")] = Path("checkpoint"),
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=1, callback=check_encodable, help="Default: the latest final round."
        ),
    ] = None,
    fully_verified: Annotated[
        bool, typer.Option("--fully-verified", help="Require a lineage that was all re-executed.")
    ] = False,
    allow_advisory: Annotated[
        bool, typer.Option("--allow-advisory", help="Accept a proved fake or a withdrawn round.")
    ] = False,
    allow_non_final: Annotated[
        bool, typer.Option("--allow-non-final", help="Accept a round that can be rolled back.")
    ] = False,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    closing_paths: ClosingsOption = None,
    skip_ancestors: SkipAncestorsOption = False,
    skip_freshness: SkipFreshnessOption = False,
    adds_bfloat16: Annotated[
        bool, typer.Option("--bfloat16", help="Also write the weights rounded to bfloat16.")
    ] = False,
    witnesses: WitnessesOption = None,
    owner_witnesses: OwnerWitnessesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Download a checkpoint as safetensors, with its certificate and a model card.

    Without --round, it follows each hand-over to the latest run.
    """
    from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
    from roundledger.verify.checkpoints.model_card import (
        NON_FINAL_WARNING,
        describe_ancestry,
        describe_audits,
        describe_ending,
        describe_losses,
    )
    from roundledger.verify.evidence.findings import CHECK_DESCRIPTIONS
    from roundledger.verify.evidence.witnesses import parse_witness_policy

    ancestors = parse_ancestor_sources(
        ancestor_urls, ancestor_keys, closing_paths, allows_fork=allow_advisory
    )
    selection = Selection(
        round_number,
        allow_non_final,
        allow_advisory,
        fully_verified,
        ancestors,
        skip_ancestors,
        skip_freshness,
        parse_witness_policy(witnesses or (), owner_witnesses),
    )
    fetch = partial(
        fetch_checkpoint, output_directory=output, selection=selection, adds_bfloat16=adds_bfloat16
    )
    with show_progress("Downloading weights", counts_bytes=True) as report_progress:
        loaded = query_run(url, owner_key, partial(fetch, report_progress=report_progress))
    finalization = loaded.certificate.finalization if loaded.certificate else None
    attestation = loaded.certificate.attestation if loaded.certificate else None
    failures = loaded.ancestry.list_failures(allows_silence=skip_ancestors)
    report = {
        "directory": str(output),
        "run_id": loaded.run.run_id,
        "round_number": loaded.round_number,
        "checkpoint_digest": loaded.checkpoint.compute_digest(),
        "finalization": finalization,
        "loss": attestation and attestation.body.loss,
        "best_loss": attestation and attestation.body.best_loss,
        "notices": loaded.notices,
        "ancestors": loaded.ancestry.get_finalizations(),
        "successor_urls": loaded.certificate.successor_urls if loaded.certificate else (),
        "checks_not_run": loaded.checks_not_run,
        **format_failures(failures),
    }
    print_report(
        report,
        f"Wrote the checkpoint of round {loaded.round_number} to {output}.",
        f"Run: {loaded.run.run_id.hex()}",
        *(describe_audits(finalization) if finalization else [NON_FINAL_WARNING]),
        *loaded.notices,
        *describe_losses(loaded.certificate),
        *describe_ancestry(loaded.ancestry),
        *describe_ending(loaded.certificate),
        *(f"Not checked: {CHECK_DESCRIPTIONS[name]}." for name in loaded.checks_not_run),
        as_json=as_json,
    )
    exit_with_result(failures)


def sample_text(
    checkpoint: Annotated[Path, typer.Argument(help="A checkpoint from `fetch`.")],
    prompt: Annotated[str, typer.Option(help="The text to continue.")] = "",
    length: Annotated[
        int, typer.Option(min=1, max=MAX_GENERATED_BYTES, help="Bytes, or a Llama's tokens.")
    ] = 400,
    temperature: Annotated[float, typer.Option(help="0 always takes the likeliest one.")] = 0.7,
    seed: Annotated[int, typer.Option(min=0, help="The same seed gives the same text.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Sample text from a checkpoint."""
    from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
    from roundledger.verify.checkpoints.generation import generate_text

    loaded, prompt_bytes = load_checkpoint(checkpoint, owner_key=None), os.fsencode(prompt)
    directory = checkpoint if checkpoint.is_dir() else checkpoint.parent
    sample = generate_text(loaded, prompt_bytes, length, temperature, seed, directory)
    text = (prompt_bytes + sample).decode(errors="replace")
    print_report({"text": text}, *text.split("\n"), as_json=as_json)
