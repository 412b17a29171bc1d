"""Logs the participants' choices of a work level, and tells the level of a slot."""

from contextlib import suppress

from roundledger.ledger.levels import check_level_report
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.api import levels
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.levels import RecordLevel
from roundledger.protocol.rpc import Service
from roundledger.server.key_limits import KeyLimiter
from roundledger.server.polls import Pacer
from roundledger.server.replica.api.proposal_batches import ProposalBatches
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.state.applier import Applier

VERIFICATIONS_PER_ITERATION = 32


class LevelService:
    def __init__(
        self, applier: Applier, signatures: SignatureCache, batches: ProposalBatches
    ) -> None:
        self._applier = applier
        self._state = applier.state
        self._signatures = signatures
        self._batches = batches
        self._pacer = Pacer(VERIFICATIONS_PER_ITERATION)
        self._limiter = KeyLimiter(lambda: self._state.position)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(levels.REPORT_LEVEL, self.report_level)
        service.bind(levels.GET_SLOT_LEVEL, self.get_slot_level)

    async def report_level(self, request: levels.LevelRequest) -> Reply:
        """A clone of the key may have reported first, so a superseded report is no error."""
        report = request.report.body
        async with self._limiter.track_request(report.participant_index) as tracked:
            await self._applier.wait_for_index(request.min_log_index)
            await self._pacer.wait_for_turn()
            self._signatures.verify_statement(request.report, report.participant_index)
            with suppress(RejectedCommandError):
                check_level_report(self._state, report)
                reply = await self._batches.propose(ProposeRequest(RecordLevel(request.report)))
                await self._applier.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
                tracked.has_effect = reply.rejection is None
            return Reply(self._state.position)

    async def get_slot_level(self, read: levels.SlotLevelRead) -> levels.SlotLevelReply:
        await self._applier.prepare_read(read)
        round_ = self._state.rounds.get(read.round_number)
        is_upper = round_.get_work_factor(read.host_index) > 1 if round_ else None
        return levels.SlotLevelReply(self._state.position, is_upper)
