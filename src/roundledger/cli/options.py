"""Arguments and options that several commands share."""

import re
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
    digits = text.strip().strip("\"'")
    if not re.fullmatch(r"[0-9a-fA-F]{64}", digits):
        raise ConfigurationError(f"--owner-key must be 64 hexadecimal digits, not {text!r:.80}")
    return bytes.fromhex(digits)


def check_new_file(path: Path | None) -> None:
    if path is not None and path.exists():
        raise ConfigurationError(f"{path} already exists; choose another --output")
