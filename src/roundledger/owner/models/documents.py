"""Streams the documents of text, JSONL and Parquet files."""

import glob
import io
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TextIO

import msgspec
import pyarrow
import pyarrow.parquet

from roundledger.protocol.errors import ConfigurationError

# A document is a sequence of passages, so that one of any length can be tokenized in parts.
Document = Iterator[str]

PASSAGE_CHARACTERS = 32 * 1024
MAX_JSON_LINE_CHARACTERS = 64 * 1024**2
PARQUET_BATCH_ROWS = 128
PARQUET_BUFFER_BYTES = 1024**2
_COMPRESSIONS = {".gz": "gzip", ".zst": "zstd", ".zstd": "zstd", ".bz2": "bz2"}
_JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")


def _expand_pattern(directory: Path, expression: str) -> set[str]:
    """Return the matching names, and those below each matching directory."""
    names = set(glob.glob(expression, root_dir=directory, recursive=True))  # noqa: PTH207
    # After `**`, the names below a directory have matched already.
    for name in () if Path(expression).name == "**" else list(names):
        if (directory / name).is_dir():
            names |= _expand_pattern(directory, f"{glob.escape(name)}/**")
    return names


def list_data_files(directory: Path, patterns: Sequence[str]) -> list[Path]:
    """Expand files, directories and globs, each in sorted order and without hidden files."""
    files: dict[Path, Path] = {}
    for pattern in patterns:
        expanded = Path(pattern).expanduser()
        path = directory / expanded
        expression = glob.escape(str(expanded)) if path.exists() else str(expanded)
        paths = [directory / name for name in sorted(_expand_pattern(directory, expression))]
        for item in filter(Path.is_dir, paths):
            next(item.iterdir(), None)  # `glob` skips an unreadable directory without an error.
        if not (matches := [item for item in paths if not item.is_dir()]):
            raise ConfigurationError(f"no file matches {str(path)!r}")
        if other_path := next((item for item in matches if not item.is_file()), None):
            raise ConfigurationError(f"{other_path} is a broken link or not a regular file")
        files |= {match.resolve(): match for match in matches}
    return list(files.values())


def read_documents(path: Path, text_field: str) -> Iterator[Document]:
    """A text file is one document, and so is each line of JSONL and each row of Parquet."""
    compression = _COMPRESSIONS.get(path.suffix.lower())
    suffix = (path.with_suffix("") if compression else path).suffix.lower()
    if suffix == ".parquet":
        yield from _read_parquet(path, text_field)
        return
    with io.TextIOWrapper(pyarrow.input_stream(path, compression), "utf-8-sig") as file:
        if suffix in _JSON_SUFFIXES:
            yield from _read_json_lines(file, text_field)
        else:
            yield map(_require_text, _split_passages(file))


def _split_passages(file: TextIO) -> Document:
    while passage := file.read(PASSAGE_CHARACTERS):
        yield passage + file.readline(PASSAGE_CHARACTERS)


def _require_text(passage: str) -> str:
    if "\0" in passage:
        raise ValueError("it has NUL bytes, so it is an archive or not UTF-8 text")
    return passage


def _read_json_lines(file: TextIO, text_field: str) -> Iterator[Document]:
    row_type = msgspec.defstruct("Row", [("text", str | None)], rename={"text": text_field})
    decoder = msgspec.json.Decoder(row_type)
    lines = iter(lambda: file.readline(MAX_JSON_LINE_CHARACTERS + 1), "")
    for number, line in enumerate(lines, 1):
        if len(line) > MAX_JSON_LINE_CHARACTERS:
            raise ValueError(f"line {number} exceeds {MAX_JSON_LINE_CHARACTERS} characters")
        try:
            text = None if line.isspace() else decoder.decode(line).text  # type: ignore[attr-defined]
        except (msgspec.DecodeError, RecursionError) as error:
            raise ValueError(
                f"line {number} is not a JSON object with text_field={text_field!r}: {error}"
            ) from error
        yield _split_passages(io.StringIO(text, newline=None))


def _read_parquet(path: Path, text_field: str) -> Iterator[Document]:
    with pyarrow.parquet.ParquetFile(
        path, buffer_size=PARQUET_BUFFER_BYTES, pre_buffer=False
    ) as file:
        if text_field not in (names := file.schema_arrow.names):
            raise ValueError(f"it has no column text_field={text_field!r}, only {names}")
        for batch in file.iter_batches(PARQUET_BATCH_ROWS, columns=[text_field]):
            for text in batch.column(0).to_pylist():
                if not isinstance(text, str | None):
                    raise ValueError(f"column {text_field!r} does not hold strings")
                yield _split_passages(io.StringIO(text, newline=None))
