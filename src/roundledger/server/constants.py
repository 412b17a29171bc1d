"""Detects a change in the values that a node reads from its directory or derives once.

A wrong setting, key, manifest or domain prefix would otherwise last until somebody restarted the
node. The periodic check bounds that time. Whatever stays for good needs a check of its own first.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

import msgspec
from xxhash import xxh3_64_intdigest

from roundledger.protocol.digests import verify_domain_prefixes
from roundledger.protocol.errors import CorruptMemoryError

CHECK_INTERVAL_MS = 500


def _compute_checksum(value: object) -> int:
    value = value() if callable(value) else value
    return xxh3_64_intdigest(msgspec.msgpack.encode(value, enc_hook=vars))


class Constants:
    def __init__(self) -> None:
        self._values: dict[str, tuple[object, int]] = {}

    def add_values(self, **values: object) -> None:
        """A function stands for its result."""
        self._values |= {name: (value, _compute_checksum(value)) for name, value in values.items()}

    def verify_values(self) -> None:
        verify_domain_prefixes()
        for name, (value, checksum) in self._values.items():
            if _compute_checksum(value) != checksum:
                raise CorruptMemoryError(f"the node's {name} changed in memory")

    @contextmanager
    def permit_changes(self) -> Iterator[None]:
        self.verify_values()
        yield
        self.add_values(**{name: value for name, (value, _) in self._values.items()})

    async def watch_values(self) -> NoReturn:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_MS / 1000)
            self.verify_values()
