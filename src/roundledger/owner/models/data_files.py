"""Selects the files of `model.data`, checks them and lists them."""

import glob
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from rich.filesize import decimal as format_bytes

from roundledger.owner.models.compression import get_format_suffix
from roundledger.owner.models.documents import RECORD_SUFFIXES, read_documents, report_read_errors
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import RECOVERY_DIRECTORY_NAME

MAX_LISTED_ROWS = 40
# What dataset repositories and file managers keep beside the data.
_METADATA_NAME = re.compile(
    r"(readme([-_.][a-z]{2}([-_][a-z]{2})?)?|licen[cs]e|copying)(\.(md|rst|txt))?|citation\.cff"
    r"|(config|dataset_infos?|dataset_dict)\.json|desktop\.ini|thumbs\.db",
    re.IGNORECASE,
)
_SKIPPED_DIRECTORY_NAMES = frozenset({RECOVERY_DIRECTORY_NAME, "__MACOSX"})
# As text, each would be one document with its delimiters and its other columns.
_TABLE_SUFFIXES = (".csv", ".tsv")


class DataFiles(NamedTuple):
    paths: list[Path]
    # Metadata that a directory or a wildcard matched.
    skipped_paths: list[Path]


class FileSummary(NamedTuple):
    path: Path
    byte_count: int
    document_count: int


def _expand_pattern(directory: Path, expression: str) -> set[str]:
    """Return the matching names, and those below each matching directory."""
    names = set(glob.glob(expression, root_dir=directory, recursive=True))  # noqa: PTH207
    # After `**`, the names below a directory have matched already.
    for name in () if Path(expression).name == "**" else list(names):
        if (directory / name).is_dir():
            names |= _expand_pattern(directory, f"{glob.escape(name)}/**")
    return names


def _match_files(directory: Path, pattern: Path) -> list[Path]:
    path = directory / pattern
    expression = glob.escape(str(pattern)) if path.exists() else str(pattern)
    skipped_names = _SKIPPED_DIRECTORY_NAMES - set(pattern.parts)
    names = sorted(_expand_pattern(directory, expression))
    paths = [directory / name for name in names if skipped_names.isdisjoint(Path(name).parts)]
    for item in filter(Path.is_dir, paths):
        next(item.iterdir(), None)  # `glob` skips an unreadable directory without an error.
    matches = [item for item in paths if not item.is_dir()]
    if other_path := next((item for item in matches if not item.is_file()), None):
        raise ConfigurationError(f"{other_path} is a broken link or not a regular file")
    return matches


def _check_formats(pattern: Path, paths: Sequence[Path]) -> None:
    """Beside JSONL or Parquet, a script or a web page is unlikely to be training data."""
    suffixes = {get_format_suffix(path): path for path in reversed(paths)}
    for suffix, path in suffixes.items():
        if suffix in _TABLE_SUFFIXES:
            raise ConfigurationError(
                f"{path} is a table; convert it to JSONL or Parquet, or rename it to .txt to "
                "train on it as one document"
            )
        if suffix not in (*RECORD_SUFFIXES, ".txt") and suffixes.keys() & RECORD_SUFFIXES:
            raise ConfigurationError(
                f"{str(pattern)!r} matches JSONL or Parquet files and also {path}, which may not "
                "be training data; give one quoted glob per format, such as '**/*.parquet'"
            )


def list_data_files(directory: Path, patterns: Sequence[str]) -> DataFiles:
    """Expand files, directories and globs, each in sorted order and without hidden files."""
    files: dict[Path, Path] = {}
    skipped: dict[Path, Path] = {}
    for pattern in (Path(item).expanduser() for item in patterns):
        selected = []
        for match in _match_files(directory, pattern):
            if _METADATA_NAME.fullmatch(match.name) and match.name != pattern.name:
                skipped[match.resolve()] = match
            else:
                selected.append(match)
        if not selected:
            raise ConfigurationError(f"no data file matches {str(directory / pattern)!r}")
        _check_formats(directory / pattern, selected)
        files |= {match.resolve(): match for match in selected}
    skipped_paths = [path for key, path in skipped.items() if key not in files]
    return DataFiles(list(files.values()), skipped_paths)


def check_file(path: Path, text_field: str) -> FileSummary:
    """Read all of `path`, which takes a small fraction of the time of tokenizing it."""
    with report_read_errors(path):
        lengths = (sum(map(len, document)) for document in read_documents(path, text_field))
        return FileSummary(path, path.stat().st_size, sum(map(bool, lengths)))


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"


def describe_files(title: str, summaries: Sequence[FileSummary]) -> Iterator[str]:
    """Yield a row per file, or else per directory and suffix, or else per suffix."""
    root = Path(os.path.commonpath([item.path.absolute().parent for item in summaries]))
    groupings: tuple[Callable[[Path], str], ...] = (
        str,
        lambda path: str(path.with_name(f"*{path.suffix}")),
        lambda path: f"**/*{path.suffix}",
        lambda path: "**",
    )
    for get_label in groupings:
        groups = defaultdict(list)
        for item in summaries:
            groups[get_label(item.path.absolute().relative_to(root))].append(item)
        if len(groups) <= MAX_LISTED_ROWS:
            break
    yield f"{title}, in {root.resolve()}:"
    for label, items in groups.items():
        file_count = f"{len(items):,} files, " if len(items) > 1 else ""
        size = format_bytes(sum(item.byte_count for item in items))
        documents = _format_count(sum(item.document_count for item in items), "document")
        yield f"  {label}: {file_count}{size}, {documents}"


def describe_skipped_files(paths: Sequence[Path]) -> Iterator[str]:
    for path in paths[:MAX_LISTED_ROWS]:
        yield f"Skipped as metadata, unless --data names it: {path}"
    if len(paths) > MAX_LISTED_ROWS:
        yield f"Skipped {_format_count(len(paths) - MAX_LISTED_ROWS, 'more such file')}."
