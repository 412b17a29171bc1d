"""The paged reads behind the dashboard."""

from collections.abc import Sequence
from typing import cast

from roundledger.ledger.audits.pardons import list_pardons
from roundledger.ledger.audits.standing import is_still_verified, is_verified
from roundledger.ledger.state import Contribution, LedgerState
from roundledger.protocol.api import browsing
from roundledger.protocol.api.browsing import EvidenceSummary, PendingAudit, SlotSummary
from roundledger.protocol.api.common import Read
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Entry, RecordEquivocation, RecordVerdict
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.replies import NotFoundError
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import find_host_offset
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.history_records import RoundDetails
from roundledger.server.replica.state.shared_cache import SharedCache
from roundledger.server.replica.state.summaries import (
    get_current_contributions,
    summarize_participant,
)

CACHED_EVIDENCE_COUNT = 1024


def _summarize_final_slot(
    state: LedgerState, round_number: int, contribution: FinalContribution
) -> SlotSummary:
    return SlotSummary(
        round_number=round_number,
        host_index=contribution.host_index,
        executor_index=contribution.executor_index,
        accept_index=contribution.accept_index,
        is_reexecuted=is_still_verified(state, round_number, contribution),
        auditor_indexes=contribution.auditor_indexes,
        pending_audit=None,
    )


def _summarize_fraud_proof(proof: FraudProof) -> browsing.FalseOperation:
    claim, index = proof.claim.body, proof.operation_index
    return browsing.FalseOperation(
        party_index=claim.party_index,
        step_index=claim.step_index,
        operation_index=index,
        operation_name=proof.operation_name,
        input_state_digest=claim.get_state_digest(index),
        claimed_state_digest=claim.get_state_digest(index + 1),
        witness_bytes=len(proof.witness),
    )


class BrowsingService:
    def __init__(self, log: ReplicatedLog, applier: Applier, history: HistoryStore) -> None:
        self._log = log
        self._applier = applier
        self._state = applier.state
        self._history = history
        self._details: SharedCache[RoundDetails] = SharedCache(browsing.HOST_PAGE_ROUNDS)
        self._evidence: SharedCache[EvidenceSummary] = SharedCache(CACHED_EVIDENCE_COUNT)

    async def list_participants(self, request: browsing.PageRead) -> browsing.ParticipantsReply:
        await self._applier.prepare_read(request)
        state = self._state
        indexes = self._applier.memoize("participant_indexes", lambda: sorted(state.participants))
        page = indexes[request.offset : request.offset + request.max_count]
        participants = tuple(summarize_participant(state, index) for index in page)
        return browsing.ParticipantsReply(state.position, len(indexes), participants)

    async def list_round_slots(self, request: browsing.RoundSlotsRead) -> browsing.RoundSlotsReply:
        await self._applier.prepare_read(request)
        state, position, number = self._state, self._state.position, request.round_number
        page = slice(request.offset, request.offset + request.max_count)
        if number > state.last_opened_round:
            raise NotFoundError(f"round {number} has not opened")
        if number > state.final_round:
            current = get_current_contributions(state.rounds[number])
            slots = tuple(self._summarize_slot(current[host]) for host in sorted(current)[page])
            return browsing.RoundSlotsReply(position, len(current), slots)
        final = await self._load_contributions(number)
        slots = tuple(
            _summarize_final_slot(state, number, contribution) for contribution in final[page]
        )
        return browsing.RoundSlotsReply(position, len(final), slots)

    async def list_host_slots(self, request: browsing.HostSlotsRead) -> browsing.HostSlotsReply:
        await self._applier.prepare_read(request)
        state, position, host_index = self._state, self._state.position, request.participant_index
        last_round = min(state.last_opened_round, request.last_round or state.last_opened_round)
        first_round = max(1, last_round + 1 - browsing.HOST_PAGE_ROUNDS)
        non_final_slots = [
            self._summarize_slot(round_.contributions[host_index])
            for round_ in state.rounds.values()
            if first_round <= round_.round_number <= last_round
            and host_index in get_current_contributions(round_)
        ]
        slots = []
        for number in range(first_round, min(last_round, state.final_round) + 1):
            contributions = await self._load_contributions(number)
            if (offset := find_host_offset(contributions, host_index)) is not None:
                slots.append(_summarize_final_slot(state, number, contributions[offset]))
        return browsing.HostSlotsReply(
            position, first_round, last_round, (*slots, *non_final_slots)
        )

    async def list_disputes(self, request: Read) -> browsing.DisputesReply:
        await self._applier.prepare_read(request)
        disputes = tuple(
            browsing.DisputeSummary(
                dispute.open_index, dispute.header, dispute.challenge.body.challenger_index
            )
            for dispute in self._state.disputes
        )
        return browsing.DisputesReply(self._state.position, disputes)

    async def get_evidence(self, request: browsing.EvidenceRead) -> browsing.EvidenceReply:
        await self._applier.prepare_read(request)
        position, log_index = self._state.position, request.log_index
        pardoned = (pardon.conviction for pardon in list_pardons(self._state))
        if all(
            item.log_index != log_index for item in (*self._state.convictions.values(), *pardoned)
        ):
            raise NotFoundError(f"no conviction has log_index={log_index}")
        evidence = await self._evidence.get_value(log_index, lambda: self._load_evidence(log_index))
        return browsing.EvidenceReply(position, evidence)

    async def _load_contributions(self, round_number: int) -> Sequence[FinalContribution]:
        details = await self._details.get_value(
            round_number, lambda: self._history.load_details(round_number)
        )
        return details.final_round.contributions

    async def _load_evidence(self, log_index: int) -> EvidenceSummary:
        encoded_entry, *_ = await self._log.read_entries(log_index, max_bytes=1)
        command = cast(RecordVerdict | RecordEquivocation, decode(encoded_entry, Entry).command)
        if isinstance(command, RecordEquivocation):
            return EvidenceSummary(command.proof.first.body, command.proof.second.body)
        return EvidenceSummary(
            command.verdict.header.body,
            false_operations=tuple(map(_summarize_fraud_proof, command.verdict.fraud_proofs)),
            reexecution=command.verdict.reexecution,
            exchange_count=command.verdict.exchange_count,
        )

    def _summarize_slot(self, contribution: Contribution) -> SlotSummary:
        header, pending_audit = contribution.header, None
        if audit := self._state.audits.pending.get(contribution.contribution_id):
            pending_audit = PendingAudit(audit.reason, audit.latest_auditor)
        return SlotSummary(
            round_number=header.slot.round_number,
            host_index=header.slot.host_index,
            executor_index=header.executor_index,
            accept_index=contribution.accept_index,
            is_reexecuted=is_verified(self._state, contribution),
            auditor_indexes=contribution.audits.auditor_indexes,
            pending_audit=pending_audit,
        )
