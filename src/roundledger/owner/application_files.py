"""The queue of applications as a CSV file, from which the owner deletes rows before `approve`."""

import csv
import io
import re
from collections.abc import Sequence
from pathlib import Path

from roundledger.owner.sign_up import WaitingKey
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_file, write_file

MAX_FILE_BYTES = 128 * 1024 * 1024
ID_COLUMN = "invite_id"
# A spreadsheet would evaluate a cell that starts with one of these.
_FORMULA_PREFIXES = ("=", "+", "-", "@")


def describe_key(key: WaitingKey) -> dict[str, str | int | float]:
    profile, machine = key.form.profile, key.form.machine
    return {
        ID_COLUMN: key.invite_name,
        "link_id": key.form.link.body.name,
        "name": profile.name,
        "team": profile.team,
        "address": key.address,
        "age_seconds": key.age_ms // 1000,
        "absence_seconds": key.absence_ms // 1000,
        "device": machine.device,
        "device_count": machine.device_count,
        "contribution_seconds": machine.contribution_ms / 1000,
        "problem": machine.problem,
    }


def write_queue_file(path: Path, keys: Sequence[WaitingKey]) -> None:
    rows, text = list(map(describe_key, keys)), io.StringIO()
    writer = csv.writer(text, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(rows[0] if rows else [ID_COLUMN])
    writer.writerows(map(_quote_formula, row.values()) for row in rows)
    write_file(path, text.getvalue().encode("utf-8-sig"), is_secret=True)


def _quote_formula(value: object) -> object:
    return f"'{value}" if isinstance(value, str) and value.startswith(_FORMULA_PREFIXES) else value


def read_first_column(path: Path) -> list[str]:
    """Return the first word of each row but the header, whichever delimiter follows it."""
    try:
        text = read_file(path, MAX_FILE_BYTES).decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text: {error}") from error
    matches = (re.search(r"\w+", line) for line in io.StringIO(text, newline=None))
    return [match[0] for match in matches if match and match[0].lower() != ID_COLUMN]
