"""The long poll for a participant's duties, and how long each request may wait."""

from roundledger.client.session import Session
from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.participation import POLL_DUTIES, Duties, PollRequest, Presence
from roundledger.protocol.digests import Digest
from roundledger.protocol.signatures import Signed

# In hedge delays: the longest poll while no deadline is known.
MAX_IDLE_POLL_HEDGES = 16


class DutyPoller:
    """Ends each poll when news is due, because only an overdue reply reveals a lost request."""

    def __init__(self, session: Session, presence: Signed[Presence]) -> None:
        self._session = session
        self._presence = presence
        self._known_version: int | None = None
        # The monotonic time of the open round's deadline. None without a future deadline.
        self._deadline_ms: int | None = None
        self._idle_wait_ms: float = 0

    async def fetch_duties(self, held_weights_digest: Digest | None) -> Duties:
        """Return at once the first time, and then when the duties change or the wait ends."""
        wait_ms = 0 if self._known_version is None else self._choose_wait_ms()
        wait_end_ms = get_monotonic_ms() + wait_ms
        request = PollRequest(
            self._presence,
            known_version=self._known_version,
            wait_ms=wait_ms,
            held_weights_digest=held_weights_digest,
        )
        duties = await self._session.call_replica(POLL_DUTIES, request)
        self._known_version, self._deadline_ms = duties.version, None
        if duties.assignment and duties.assignment.remaining_ms:
            # `remaining_ms` counts from when the replica replied, which was due by `wait_end_ms`.
            # A paused process reads that reply much later.
            reply_time_ms = min(get_monotonic_ms(), wait_end_ms)
            self._deadline_ms = reply_time_ms + duties.assignment.remaining_ms
        return duties

    def _choose_wait_ms(self) -> int:
        hedge_ms = self._session.min_hedge_ms
        if self._deadline_ms is not None:
            self._idle_wait_ms = 0
            wait_ms = max(0, self._deadline_ms - get_monotonic_ms()) + hedge_ms
        else:
            # The next round is overdue, and the longer that lasts, the less a poll is worth.
            doubled_ms = 2 * max(hedge_ms, self._idle_wait_ms)
            wait_ms = self._idle_wait_ms = min(doubled_ms, MAX_IDLE_POLL_HEDGES * hedge_ms)
        return min(MAX_WAIT_MS, int(wait_ms))
