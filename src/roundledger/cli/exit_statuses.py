"""The one rule for the exit status of `fetch`, `verify`, `proof`, `export`, `replay` and `watch`.

0 means that every requested check finished and found nothing. See journal/one-exit-status.md.
"""

from collections.abc import Sequence

import typer

from roundledger.cli.output import ExitStatus, print_error
from roundledger.protocol.errors import ForkError


def select_exit_status(
    failures: Sequence[Exception], *, has_advisory: bool = False, signal_number: int | None = None
) -> int:
    """What is known to be wrong precedes what is unknown. `signal_number` interrupted a check."""
    from roundledger.protocol.replies import UnavailableError

    if any(isinstance(item, ForkError) for item in failures):
        return ExitStatus.FORK
    if not all(isinstance(item, UnavailableError) for item in failures):
        return ExitStatus.FAILURE
    if has_advisory:
        return ExitStatus.ADVISORY
    if signal_number:
        return 128 + signal_number
    return ExitStatus.UNAVAILABLE if failures else 0


def format_failures(failures: Sequence[Exception]) -> dict[str, str]:
    """Return the field of a JSON report."""
    return {"error": "; ".join(map(str, failures))} if failures else {}


def exit_with_result(failures: Sequence[Exception], *, has_advisory: bool = False) -> None:
    """Call it after the report, because a command's files are complete despite `failures`."""
    for failure in failures:
        print_error(failure, as_json=False)
    if exit_status := select_exit_status(failures, has_advisory=has_advisory):
        raise typer.Exit(exit_status)
