"""Logs and shows participants' display names and teams."""

from roundledger.ledger.profiles import check_profile_change
from roundledger.protocol.api import admission
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.inheritance import Credit
from roundledger.protocol.profiles import RecordProfile, verify_profile_text
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import Service
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.state.applier import Applier

# Each is an entry on every node, and no round waits for it.
MAX_CONCURRENT_CHANGES = 16


class ProfileService:
    def __init__(self, applier: Applier, writes: WriteService) -> None:
        self._applier = applier
        self._state = applier.state
        self._writes = writes
        self._limiter = KeyLimiter(lambda: self._state.position)
        self._permits = FairSemaphore(MAX_CONCURRENT_CHANGES)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(admission.CHANGE_PROFILE, self.change_profile)
        service.bind(admission.GET_PROFILE, self.get_profile)

    async def change_profile(self, request: admission.ProfileRequest) -> Reply:
        state, change, command = self._state, request.change.body, RecordProfile(request.change)

        async def build_command() -> RecordProfile | None:
            current = state.registry.get_profile_state(change.participant_index)
            if (current.change_count, current.profile) == (change.change_number, change.profile):
                return None
            check_profile_change(state, change)
            return command

        async with self._limiter.track_request(change.participant_index) as tracked:
            verify_profile_text(change.profile)
            if change.participant_index not in state.participants:
                await self._applier.synchronize()
            await self._writes.verify_signatures(command)
            async with self._permits:
                return await self._writes.submit_command(build_command, tracked)

    async def get_profile(self, request: ParticipantRead) -> admission.ProfileReply:
        await self._applier.prepare_read(request)
        state, index = self._state, request.participant_index
        ancestor_key = state.registry.ancestor_keys.get(index)
        if ancestor_key is None and index not in state.participants:
            raise NotFoundError(f"participant {index} is not enrolled")
        current = state.registry.get_profile_state(index)
        return admission.ProfileReply(
            state.position,
            current.public_profile.name,
            current.public_profile.team,
            current.is_hidden,
            current.change_count,
            ancestor_key.credit if ancestor_key else Credit(),
        )
