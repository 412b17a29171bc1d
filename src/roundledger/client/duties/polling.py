"""The long poll for a participant's duties, and how long each request may wait."""

from collections import deque

from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.participation import POLL_DUTIES, Duties, PollRequest, Presence
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import Signed

# In hedge delays: the longest poll while no deadline is known.
MAX_IDLE_POLL_HEDGES = 16
# News is due after this multiple of the lesser of the last two delays from a deadline to the next
# opening. Otherwise a large fleet's polls would all end and restart during every commit.
OPENING_DELAY_FACTOR = 1.5


class DutyPoller:
    """Ends each poll when news is due, because only an overdue reply reveals a lost request."""

    def __init__(self, session: Session, presence: Signed[Presence]) -> None:
        self._session = session
        self._presence = presence
        self._known_version: int | None = None
        self._wait_ms = 0
        # The replica that sent the latest duties.
        self.source_name = ""
        self._idle_wait_ms: float = 0
        # The latest round whose deadline was known, and that deadline in monotonic time.
        self._round_number = self._deadline_ms = -1
        self._opening_delays_ms = deque([0], maxlen=2)

    async def fetch_duties(self, held_weights_digest: Digest | None) -> Duties:
        """Return at once the first time, and then when the duties change or the wait ends."""
        session, pause_count = self._session, self._session.pause_count
        request = PollRequest(
            self._presence,
            known_version=self._known_version,
            wait_ms=self._wait_ms,
            held_weights_digest=held_weights_digest,
        )
        duties = await self._send_poll(request)
        if session.pause_count != pause_count:
            # Its round and its remaining time may be from before the pause.
            duties = await self._send_poll(replace(request, wait_ms=0))
        session.busy_node_name = duties.busy_replica_name
        self._known_version, self._wait_ms = duties.version, self._choose_wait_ms(duties)
        return duties

    def _record_deadline(self, round_number: int, remaining_ms: int) -> None:
        now_ms = get_monotonic_ms()
        if round_number == self._round_number + 1:
            self._opening_delays_ms.append(now_ms - self._deadline_ms)
        self._round_number, self._deadline_ms = round_number, now_ms + remaining_ms

    async def _send_poll(self, request: PollRequest) -> Duties:
        """One replica with a wrong key in memory must not end a volunteer, so ask the others."""
        self.source_name, duties = await self._session.select_replica(
            POLL_DUTIES,
            request,
            refusal_types=(InvalidRequestError,),
            verify_reply=self._verify_base,
        )
        return duties

    def _verify_base(self, duties: Duties) -> None:
        self._session.observe_position(duties.position)
        assignment = duties.assignment
        if assignment and compute_merkle_root(assignment.stripe_weights) != assignment.base_digest:
            raise VerificationError(
                f"the stripe_weights of round {assignment.round_number} do not match base_digest"
            )

    def _choose_wait_ms(self, duties: Duties) -> int:
        assignment, hedge_ms = duties.assignment, self._session.min_hedge_ms
        if assignment and assignment.remaining_ms:
            self._idle_wait_ms = 0
            self._record_deadline(assignment.round_number, assignment.remaining_ms)
            delay_ms = max(hedge_ms, OPENING_DELAY_FACTOR * min(self._opening_delays_ms))
            wait_ms = assignment.remaining_ms + min(delay_ms, MAX_IDLE_POLL_HEDGES * hedge_ms)
        else:
            # The next round is overdue, and the longer that lasts, the less a poll is worth.
            doubled_ms = 2 * max(hedge_ms, self._idle_wait_ms)
            wait_ms = self._idle_wait_ms = min(doubled_ms, MAX_IDLE_POLL_HEDGES * hedge_ms)
        return min(MAX_WAIT_MS, int(wait_ms))
