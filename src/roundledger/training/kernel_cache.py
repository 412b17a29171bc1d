"""Numba's disk cache, made optional and checked. It only saves time, so no fault of it is fatal."""

from contextlib import suppress
from typing import Any

import numba.core.caching
import numba.core.serialize

from roundledger.protocol.digests import hash_bytes

_caching: Any = numba.core.caching
_serialize: Any = numba.core.serialize


class _CheckedCacheFiles:
    """Wraps Numba's index and data files, which have no checksum and are never synced."""

    def __init__(self, files: Any) -> None:
        self._files = files
        self.flush = files.flush

    def save(self, key: object, data: object) -> None:
        # With the key, because two processes can give different keys the same file name.
        content = _serialize.dumps((key, data))
        self._files.save(key, (hash_bytes("kernel", content), content))

    def load(self, key: object) -> object:
        if (entry := self._files.load(key)) is None:
            return None
        checksum, content = entry
        if hash_bytes("kernel", content) != checksum:
            return None
        saved_key, data = _serialize.loads(content)
        return data if saved_key == key else None


class _KernelCache(_caching.FunctionCache):  # type: ignore[misc]
    def __init__(self, function: object) -> None:
        super().__init__(function)
        self._cache_file: Any = _CheckedCacheFiles(self._cache_file)

    def load_overload(self, signature: object, target_context: object) -> object:
        try:
            return super().load_overload(signature, target_context)
        except Exception:  # Unpickling damaged bytes can raise anything.
            with suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature: object, data: object) -> None:
        with suppress(Exception):  # Saving also reads the index.
            super().save_overload(signature, data)


def enable_cache(dispatcher: Any) -> None:
    with suppress(RuntimeError, OSError):  # Numba found no writable directory.
        dispatcher._cache = _KernelCache(dispatcher.py_func)
