"""Opens a data file that may be compressed. Damage anywhere in it raises an error."""

import bz2
import gzip
import io
import lzma
import sys
import zlib
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

DECOMPRESSION_ERRORS = (EOFError, lzma.LZMAError, zlib.error, zstd.ZstdError)
_READ_BYTES = 256 * 1024
# The window of `zstd --long=31`, which is the largest that the program writes.
_ZSTD_OPTIONS = {zstd.DecompressionParameter.window_log_max: 31}


class _StreamsReader(io.RawIOBase):
    """Reads concatenated streams. `bz2.open` and `lzma.open` stop silently at a damaged header."""

    def __init__(self, create_decompressor: Callable[[], Any], path: Path) -> None:
        self._create_decompressor = create_decompressor
        self._decompressor = create_decompressor()
        self._file = path.open("rb")

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                if not (data := self._decompressor.unused_data or self._file.read(_READ_BYTES)):
                    return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read(_READ_BYTES)):
                raise EOFError("it ends within a compressed stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)


_open_zstd = partial(zstd.open, options=_ZSTD_OPTIONS)
_OPENERS: dict[str, Callable[[Path], Any]] = {
    ".gz": gzip.open,
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
    ".bz2": partial(_StreamsReader, bz2.BZ2Decompressor),
    ".xz": partial(_StreamsReader, lzma.LZMADecompressor),
}


def get_format_suffix(path: Path) -> str:
    """Return the suffix before that of the compression, in lower case."""
    return (path.with_suffix("") if path.suffix.lower() in _OPENERS else path).suffix.lower()


def open_decompressed(path: Path) -> BinaryIO:
    open_file = _OPENERS.get(path.suffix.lower(), io.FileIO)
    return io.BufferedReader(open_file(path), _READ_BYTES)
