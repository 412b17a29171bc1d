"""The options with which `init` and `plan` size the work."""

from pathlib import Path
from typing import Annotated

import typer

MachineReportsOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--machine-report",
        help="The output of `doctor --json`, or a directory of such files, from which local_steps "
        "is chosen. Repeatable.",
    ),
]
AdmittedShareOption = Annotated[
    float | None,
    typer.Option(help="The share of the reported machines that must be fast enough. Default: 0.9."),
]
