"""The headers that a drawn auditor's first execution has contradicted. See journal/hints.md.

A hint is not logged. It only lets a referee start before the challenge, which needs a second
execution, so a referee that loses its hints loses only that head start.
"""

from collections.abc import Callable

from roundledger.ledger.audits.hooks import list_liable_auditors
from roundledger.ledger.audits.pardons import is_pardoned
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.disputes import list_header_records
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.disputes import Hint, HintRequest
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.signatures import verify_signature
from roundledger.server.follower import LedgerFollower
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.referee.cases import Case


class Hints:
    def __init__(self, follower: LedgerFollower, notify_change: Callable[[], None]) -> None:
        self._follower = follower
        self._notify_change = notify_change
        self._limiter = KeyLimiter(lambda: follower.state.position)
        # By auditor index, oldest first. Each key has one at a time.
        self._cases: dict[ParticipantIndex, Case] = {}
        # The keys that have hinted at a correct header, until this process ends.
        self._suspended_indexes: set[ParticipantIndex] = set()
        self.accepted_count = 0

    def __contains__(self, case: Case) -> bool:
        return case in self._cases.values()

    async def submit_hint(self, request: HintRequest) -> Reply:
        hint = request.hint.body
        async with self._limiter.track_request(hint.auditor_index) as tracked:
            await self._follower.wait_for_index(request.min_log_index)
            state, index = self._follower.state, hint.auditor_index
            verify_signature(state.run_id, request.hint, get_public_key(state, index))
            is_allowed = index not in self._cases and index not in self._suspended_indexes
            if is_allowed and (case := self._find_assigned_case(hint)):
                self._cases[index], tracked.has_effect = case, True
                self.accepted_count += 1
                self._notify_change()
            return Reply(state.position)

    def list_cases(self) -> list[Case]:
        """Return the hinted headers that still await a verdict, and suspend false senders."""
        state = self._follower.state
        for index, case in list(self._cases.items()):
            findings = {item.finding for item in list_header_records(state, case.header.body)}
            if Finding.CORRECT in findings:
                self._suspended_indexes.add(index)
            is_open = findings == {None} and _has_punishable_signer(state, case.header.body)
            if not is_open or index not in state.active_auditors:
                del self._cases[index]
        return list(dict.fromkeys(self._cases.values()))

    def reject_case(self, case: Case) -> None:
        """Call when its header is correct. The ledger logs that only while it needs an audit."""
        for index in [index for index, item in self._cases.items() if item == case]:
            self._suspended_indexes.add(index)
            del self._cases[index]
            self._notify_change()

    def _find_assigned_case(self, hint: Hint) -> Case | None:
        state = self._follower.state
        audit = state.audits.find_audit(hint.contribution_id)
        if audit is None or not audit.is_assigned_to(hint.auditor_index):
            return None
        header = audit.signed_header
        is_named = hash_header(state.run_id, header.body) == hint.header_digest
        return Case(header, state.get_stripe_weights(header.body)) if is_named else None


def _has_punishable_signer(state: LedgerState, header: Header) -> bool:
    """Without one, `header` is struck and has its own case, or the ledger rejects its verdict."""
    records = list_header_records(state, header)
    passer_indexes = (index for item in records for index in list_liable_auditors(state, item))
    return any(
        not (index in state.convictions or is_pardoned(state, index, header))
        for index in (header.executor_index, *passer_indexes)
    )
