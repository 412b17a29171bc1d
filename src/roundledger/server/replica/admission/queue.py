"""The applications that wait at one replica. They are in memory only: applicants renew them.

See journal/sign-up.md.
"""

from collections.abc import Callable
from heapq import nsmallest

from msgspec import Struct

from roundledger.concurrency import get_monotonic_ms
from roundledger.network.fair_share import FairShare
from roundledger.protocol.api.admission import QueuedApplication
from roundledger.protocol.applications import Application
from roundledger.protocol.encoding import decode
from roundledger.protocol.replies import UnavailableError

# One address can fill half of it.
MAX_APPLICATION_COUNT = 49_152
# A full queue drops the applications that have missed several renewals.
MAX_ABSENCE_MS = 900_000
CLEANUP_INTERVAL_MS = 10_000


class _Entry(Struct, gc=False):
    encoded_application: bytes
    link_id: bytes
    address: str
    first_ms: int
    last_ms: int


class ApplicationQueue:
    def __init__(self, is_settled: Callable[[bytes, bytes], bool]) -> None:
        """`is_settled` tells whether the ledger has enrolled or refused an invite id of a link."""
        self._is_settled = is_settled
        # By invite id.
        self._entries: dict[bytes, _Entry] = {}
        # The invite ids of each link, the newest last.
        self._ids_by_link: dict[bytes, dict[bytes, None]] = {}
        self._share = FairShare(MAX_APPLICATION_COUNT)
        self._next_cleanup_ms = 0

    def __len__(self) -> int:
        return len(self._entries)

    def __contains__(self, invite_id: bytes) -> bool:
        return invite_id in self._entries

    def renew_application(self, invite_id: bytes, encoded_application: bytes) -> bool:
        """Return whether the queue has exactly this application."""
        entry = self._entries.get(invite_id)
        if entry is None or entry.encoded_application != encoded_application:
            return False
        entry.last_ms = get_monotonic_ms()
        return True

    def check_capacity(self, invite_id: bytes, link_id: bytes, address: str) -> None:
        if invite_id in self._entries or self._share.has_capacity(address):
            return
        if (now_ms := get_monotonic_ms()) >= self._next_cleanup_ms:
            self._next_cleanup_ms = now_ms + CLEANUP_INTERVAL_MS
            self._remove_entries(now_ms - MAX_ABSENCE_MS)
        if not (self._share.has_capacity(address) or self._find_displaced_id(link_id, address)):
            raise UnavailableError(
                f"the queue of applications is full for {address}",
                retry_after_ms=CLEANUP_INTERVAL_MS,
            )

    def add_application(
        self, invite_id: bytes, link_id: bytes, encoded_application: bytes, address: str
    ) -> None:
        now_ms = get_monotonic_ms()
        if entry := self._entries.get(invite_id):
            entry.encoded_application, entry.last_ms = encoded_application, now_ms
            return
        if displaced_id := self._find_displaced_id(link_id, address):
            self.remove_application(displaced_id)
        self._share.charge_units(address, 1)
        self._ids_by_link.setdefault(link_id, {})[invite_id] = None
        self._entries[invite_id] = _Entry(encoded_application, link_id, address, now_ms, now_ms)

    def remove_application(self, invite_id: bytes) -> None:
        if entry := self._entries.pop(invite_id, None):
            self._share.release(entry.address)
            del self._ids_by_link[entry.link_id][invite_id]
            if not self._ids_by_link[entry.link_id]:
                del self._ids_by_link[entry.link_id]

    def _find_displaced_id(self, link_id: bytes, address: str) -> bytes | None:
        """Return the newest application of the fullest link, if `address` lacks just its slot."""
        if self._share.get_held_amount(address) != MAX_APPLICATION_COUNT - len(self):
            return None
        ids = max(self._ids_by_link.values(), key=len)
        is_fuller = len(ids) > len(self._ids_by_link.get(link_id, ())) + 1
        return next(reversed(ids)) if is_fuller else None

    def list_applications(self, after_id: bytes, max_count: int) -> list[QueuedApplication]:
        if not after_id:
            self._remove_entries(None)
        now_ms, ids = (
            get_monotonic_ms(),
            nsmallest(max_count, filter(after_id.__lt__, self._entries)),
        )
        return [
            QueuedApplication(
                decode(entry.encoded_application, Application),
                entry.address,
                now_ms - entry.first_ms,
                now_ms - entry.last_ms,
            )
            for entry in map(self._entries.__getitem__, ids)
        ]

    def _remove_entries(self, min_last_ms: int | None) -> None:
        """Remove the settled ones, and those whose last renewal precedes `min_last_ms`."""
        for invite_id, entry in list(self._entries.items()):
            is_absent = min_last_ms is not None and entry.last_ms < min_last_ms
            if is_absent or self._is_settled(invite_id, entry.link_id):
                self.remove_application(invite_id)
