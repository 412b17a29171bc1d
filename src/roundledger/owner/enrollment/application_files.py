"""The queue of applications as a CSV file, from which the owner deletes rows before `approve`."""

import csv
import io
import re
from collections.abc import Sequence
from pathlib import Path

from roundledger.owner.enrollment.sign_up import WaitingKey
from roundledger.protocol.enrollment import parse_invite_id
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.signatures import PublicKey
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


def read_invite_ids(path: Path, owner_key: PublicKey) -> list[bytes]:
    """Read the column `invite_id`, or the first one of a file without a header."""
    try:
        text = read_file(path, MAX_FILE_BYTES).decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text: {error}") from error
    delimiter = match[0] if (match := re.search(r"[,;\t]", text)) else ","
    reader = csv.reader(io.StringIO(text, newline=None), delimiter=delimiter, skipinitialspace=True)
    invite_ids, column_index, is_first_row = list[bytes](), 0, True
    try:
        for row in reader:
            cells = [cell.strip().lower() for cell in row]
            if is_first_row and ID_COLUMN in cells:
                column_index = cells.index(ID_COLUMN)
            elif any(cells):
                cell = "".join(cells[column_index : column_index + 1])
                invite_ids.append(parse_invite_id(cell, owner_key))
            is_first_row &= not any(cells)
    except (ConfigurationError, csv.Error) as error:
        raise ConfigurationError(
            f"{path}, line {reader.line_num}: {error}; expected a header with {ID_COLUMN}, and "
            "then only one row per key"
        ) from error
    return invite_ids
