"""Keeps repeated enrollments away from the replica.

When a crowd enrolls, clients time out and try again. A replica that answered each attempt in turn
would never reach one whose client still waits. See journal/gateway-processes.md.
"""

from roundledger.ledger.invites import find_enrolled_index
from roundledger.protocol.api.participation import ENROLL, EnrollReply, EnrollRequest
from roundledger.protocol.entries import Enroll
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.rpc import caller_address
from roundledger.server.caching import SingleFlight
from roundledger.server.gateway.relay import Relay
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.replica.gateway.endpoints import Barrier
from roundledger.server.replica.gateway.mirror import LedgerMirror
from roundledger.server.replica.leader.entry_checks import SignatureCache


class EnrollmentFilter:
    def __init__(self, mirror: LedgerMirror, signatures: SignatureCache, relay: Relay) -> None:
        self.limiter = KeyLimiter(lambda: mirror.state.position)
        self._mirror = mirror
        self._signatures = signatures
        self._relay = relay
        self._attempts: SingleFlight[EnrollRequest, EnrollReply] = SingleFlight()

    async def enroll(self, request: EnrollRequest) -> EnrollReply:
        if self._find_index(request) is None:
            address = caller_address.get()
            reply = await self._attempts.compute(request, lambda: self._relay_as(address, request))
            await self._mirror.wait_for_index(reply.position.log_index)
            return reply
        invite = request.enrollment.invite.body
        async with self.limiter.track_request(invite.invite_id or invite.fixed_index):
            self._signatures.verify_command(Enroll(request.enrollment))
            await self._mirror.catch_up(Barrier.VERIFIED)
        index = self._find_index(request)
        assert index is not None
        return EnrollReply(self._mirror.state.position, index)

    async def _relay_as(self, address: str, request: EnrollRequest) -> EnrollReply:
        caller_address.set(address)
        reply: EnrollReply = await self._relay.relay_request(ENROLL, request)
        return reply

    def _find_index(self, request: EnrollRequest) -> ParticipantIndex | None:
        """Return None unless the ledger has this very key for the invite."""
        state, enrollment = self._mirror.state, request.enrollment
        index = find_enrolled_index(state, enrollment.invite.body)
        is_same = (
            index is not None and state.participants[index].public_key == enrollment.public_key
        )
        return index if is_same else None
