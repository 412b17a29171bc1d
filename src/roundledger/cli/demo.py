"""`roundledger demo`."""

from pathlib import Path
from typing import Annotated

import typer

from roundledger.cli.options import JsonOption
from roundledger.cli.output import print_json


def run_demo(
    hosts: Annotated[int, typer.Option(help="Volunteer hosts, cheaters included.")] = 32,
    rounds: Annotated[int, typer.Option(help="Rounds to finalize.")] = 16,
    cheaters: Annotated[int, typer.Option(help="Hosts that falsify an operation.")] = 1,
    text: Annotated[
        Path | None, typer.Option(help="Training text. Default: the Python language reference.")
    ] = None,
    directory: Annotated[
        Path | None, typer.Option(help="For the run and its export. Default: a temporary one.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train a small decoder on local processes, convict the cheaters and replay the result."""
    import tempfile

    from roundledger.cli.demo_view import TerminalDemoView
    from roundledger.harness import demo
    from roundledger.owner.setup.creation import read_text
    from roundledger.training.dataset import load_default_text

    settings = demo.DemoSettings(host_count=hosts, round_count=rounds, cheater_count=cheaters)
    training_text = load_default_text() if text is None else read_text(text)
    directory = directory or Path(tempfile.mkdtemp(prefix="roundledger-demo-"))
    with TerminalDemoView() as view:
        report = demo.run_demo(settings, training_text, directory, view)
    view.show_report(report)
    if as_json:
        print_json(report)
    if report.fakes_finalized or report.convicted_hosts != report.cheating_hosts:
        raise typer.Exit(1)
