"""Checks a copy of the ledger state against the digests that a replica publishes."""

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.snapshots import compute_layout_digest, hash_state
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.nodes import RECHECK_INTERVAL_MS, StateCheck
from roundledger.protocol.digests import Digest
from roundledger.server.caching import LruCache

RETAINED_DIGEST_COUNT = 8


class StateDigests:
    """`applied_index` is kept apart from the state, so a wrong `log_index` stops no check."""

    def __init__(self) -> None:
        # By the index of an empty entry.
        self._digests: LruCache[int, Digest] = LruCache(RETAINED_DIGEST_COUNT)
        self._hashed_ms = 0

    def hash_state(self, state: LedgerState, applied_index: int) -> None:
        self._digests.put(applied_index, hash_state(state))
        self._hashed_ms = get_monotonic_ms()

    def contradicts(self, check: StateCheck, state: LedgerState, applied_index: int) -> bool:
        is_recheck_due = get_monotonic_ms() - self._hashed_ms >= RECHECK_INTERVAL_MS
        if is_recheck_due and check.log_index == applied_index:
            self.hash_state(state, applied_index)
        is_comparable = check.layout_digest == compute_layout_digest()
        digest = self._digests.get(check.log_index)
        return is_comparable and digest not in (None, check.state_digest)
