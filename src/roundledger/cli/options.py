"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from roundledger.protocol.errors import ConfigurationError

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object as the last line.")]
MachinesOption = Annotated[
    list[str] | None,
    typer.Option("--machine", help="A server's host name. Repeat it for each server."),
]
RunDirectoryArgument = Annotated[Path, typer.Argument(help="The run directory.")]


def parse_owner_key(text: str) -> bytes:
    """Return the public key of an `--owner-key` option."""
    from roundledger.protocol.signatures import parse_public_key

    return parse_public_key(text, "--owner-key")


def check_new_file(path: Path | None) -> None:
    if path is not None and path.exists():
        raise ConfigurationError(f"{path} already exists; choose another --output")
