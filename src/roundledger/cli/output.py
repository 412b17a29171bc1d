"""What all commands print. Text from users or from the network never controls the terminal."""

import json
import sys
from collections.abc import Callable
from enum import IntEnum


class ExitStatus(IntEnum):
    FAILURE = 1
    USAGE = 2
    # The remaining ones apply to the commands that download or check a run's results.
    ADVISORY = 3
    FORK = 4
    UNAVAILABLE = 5


def escape_text(text: str) -> str:
    """Replace control characters, line breaks and direction overrides with visible escapes."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def print_lines(*lines: str) -> None:
    print("\n".join(map(escape_text, lines)), flush=True)


def print_json(report: object) -> None:
    """Print a dictionary or struct as one line, with bytes in hexadecimal."""
    from roundledger.protocol.encoding import convert_to_json

    print(json.dumps(convert_to_json(report)), flush=True)


def print_report(report: object, *lines: str, as_json: bool) -> None:
    """Print `report` for programs or `lines` for people."""
    if as_json:
        print_json(report)
    else:
        print_lines(*lines)


def create_retry_printer() -> Callable[[Exception], None]:
    """Return a callback that reports the first failed attempt, so that a wait is not silent."""
    has_printed = False

    def print_retry(error: Exception) -> None:
        nonlocal has_printed
        if not has_printed:
            print(f"retrying: {escape_text(str(error))}", file=sys.stderr, flush=True)
        has_printed = True

    return print_retry


def print_error(error: Exception, *, as_json: bool) -> None:
    print(f"error: {escape_text(str(error))}", file=sys.stderr, flush=True)
    if as_json:
        print_json({"error": str(error)})
