"""Tells when a result has waited too long for its commit.

A step in place has then consumed the head's state, which a new member may need to copy before a
majority can commit the next round.
"""

import asyncio

from roundledger.server.aggregator.store.stripe_store import StripeStore

# The wait is at least this share of a round, and this multiple of the derivation. A pause or a
# hanging disk can lengthen a derivation, so it counts for at most that share.
STALL_ROUND_FRACTION = 1 / 4
STALL_DERIVATION_MULTIPLE = 10


class StallTimer:
    def __init__(self, store: StripeStore) -> None:
        self._store = store
        self._timer: asyncio.TimerHandle | None = None
        self.has_expired = False

    def restart(self, derivation_ms: int) -> None:
        self.cancel()
        min_delay_ms = STALL_ROUND_FRACTION * self._store.ledger.state.policy.round_ms
        delay_ms = max(min_delay_ms, STALL_DERIVATION_MULTIPLE * min(derivation_ms, min_delay_ms))
        self._timer = asyncio.get_running_loop().call_later(delay_ms / 1000, self._expire)

    def cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, self.has_expired = None, False

    def _expire(self) -> None:
        self.has_expired = True
        self._store.changes.notify()
