"""The paged reads behind the dashboard."""

from itertools import islice

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.pardons import list_pardons
from roundledger.ledger.audits.standing import is_still_verified, is_verified
from roundledger.ledger.games import list_open_games
from roundledger.ledger.state import Contribution, LedgerState
from roundledger.ledger.table.views import get_contribution
from roundledger.ledger.takedowns import list_requested_rechecks
from roundledger.protocol.api import browsing
from roundledger.protocol.api.browsing import EvidenceSummary, PendingAudit, SlotSummary
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.nodes import VoidedWorkRead, VoidedWorkReply
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import (
    Enroll,
    Entry,
    PresumeFakes,
    RecordClosing,
    RecordEquivocation,
    RecordReport,
    RecordVariation,
    RecordVerdict,
)
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.games import RecordGame
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.replies import NotFoundError
from roundledger.server.replica.api.activity import ActivityIndex
from roundledger.server.replica.api.final_pages import FinalPages
from roundledger.server.replica.api.table_reads import count_audits
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.presence import PresenceTable
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.shared_cache import SharedCache
from roundledger.server.replica.state.summaries import (
    find_current_contribution,
    list_current_rows,
    summarize_participant,
    summarize_round,
)
from roundledger.server.replica.state.voided_passes import VoidedPasses

CACHED_EVIDENCE_COUNT = 1024
CACHED_ROUND_COUNT = 4 * browsing.HOST_PAGE_ROUNDS


def _summarize_final_slot(
    state: LedgerState, round_number: int, contribution: FinalContribution
) -> SlotSummary:
    return SlotSummary(
        round_number=RoundNumber(round_number),
        host_index=contribution.host_index,
        executor_index=contribution.executor_index,
        accept_index=contribution.accept_index,
        is_reexecuted=is_still_verified(state, RoundNumber(round_number), contribution),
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
    def __init__(
        self,
        log: ReplicatedLog,
        applier: Applier,
        history: HistoryStore,
        presence: PresenceTable,
        voided_passes: VoidedPasses,
    ) -> None:
        self._presence = presence
        self._voided_passes = voided_passes
        self._activity = ActivityIndex(applier, history)
        self._log = log
        self._applier = applier
        self._state = applier.state
        self._history = history
        self._final_pages: SharedCache[FinalPages] = SharedCache(CACHED_ROUND_COUNT)
        self._evidence: SharedCache[EvidenceSummary] = SharedCache(CACHED_EVIDENCE_COUNT)

    async def list_participants(self, request: browsing.PageRead) -> browsing.ParticipantsReply:
        await self._applier.prepare_read(request)
        state = self._state
        indexes = self._applier.memoize("participant_indexes", lambda: sorted(state.participants))
        page = indexes[request.offset : request.offset + request.max_count]
        participants = tuple(summarize_participant(state, index) for index in page)
        absences_ms = tuple(
            self._presence.get_absence_ms(index, get_monotonic_ms()) for index in page
        )
        return browsing.ParticipantsReply(state.position, len(indexes), participants, absences_ms)

    async def list_round_slots(self, request: browsing.RoundSlotsRead) -> browsing.RoundSlotsReply:
        await self._applier.prepare_read(request)
        state, position, number = self._state, self._state.position, request.round_number
        page = slice(request.offset, request.offset + request.max_count)
        if number > state.last_opened_round:
            raise NotFoundError(f"round {number} has not opened")
        if number > state.final_round:
            round_ = state.rounds[number]
            rows = list_current_rows(round_)
            summary = self._applier.memoize(
                ("summary", number), lambda: summarize_round(state, round_)
            )
            slots = tuple(
                self._summarize_slot(get_contribution(state.table, row))
                for row in rows[page].tolist()
            )
            struck = round_.list_struck_contributions()[page]
            return browsing.RoundSlotsReply(
                position, len(rows), slots, summary.reexecuted_count, struck
            )
        pages, voided_passes = await self._load_final_round(number), self._voided_passes
        while True:
            await self._applier.prepare_read(request)
            if (voided_count := voided_passes.find_round_count(number)) is not None:
                break
            await voided_passes.scan_round(number)
        final = pages.list_contributions(page.start, page.stop)
        return browsing.RoundSlotsReply(
            state.position,
            pages.count_contributions(),
            tuple(_summarize_final_slot(state, number, item) for item in final),
            pages.reexecuted_count - voided_count,
            pages.struck[page],
        )

    async def list_host_slots(self, request: browsing.HostSlotsRead) -> browsing.HostSlotsReply:
        index = request.participant_index
        await self._activity.scan_history(index)
        state, final_rounds = self._state, dict[int, FinalPages]()
        while True:  # The state may change during a load.
            await self._applier.prepare_read(request)
            slots, audits = self._list_non_final_work(index)
            numbers = [item.round_number for item in slots] + [item.round_number for item in audits]
            active_round = max(numbers, default=self._activity.get_latest_round(index))
            last_round = state.last_opened_round
            last_round = RoundNumber(min(last_round, request.last_round or last_round))
            if request.skips_idle_rounds and active_round:
                last_round = RoundNumber(min(last_round, active_round))
            page = range(max(1, last_round + 1 - browsing.HOST_PAGE_ROUNDS), last_round + 1)
            final_numbers = range(page.start, min(last_round, state.final_round) + 1)[::-1]
            if not (missing_numbers := [n for n in final_numbers if n not in final_rounds]):
                break
            for number in missing_numbers:
                final_rounds[number] = await self._load_final_round(number)
        for number in final_numbers:
            if contribution := final_rounds[number].find_contribution(index):
                slots.insert(0, _summarize_final_slot(state, number, contribution))
            if passed_count := final_rounds[number].count_passes(index):
                audits.insert(0, browsing.AuditCounts(RoundNumber(number), passed_count, 0))
        return browsing.HostSlotsReply(
            state.position,
            page.start,
            last_round,
            tuple(item for item in slots if item.round_number in page),
            tuple(item for item in audits if item.round_number in page),
            active_round,
            self._presence.get_absence_ms(index, get_monotonic_ms()),
        )

    async def list_disputes(self, request: Read) -> browsing.DisputesReply:
        await self._applier.prepare_read(request)
        disputes = tuple(
            browsing.DisputeSummary(
                dispute.open_index, dispute.header, dispute.challenge.body.challenger_index
            )
            for dispute in self._state.disputes
        )
        key = "recheck_round", self._voided_passes.is_current()
        recheck_round = self._applier.memoize(key, self._find_recheck_round)
        return browsing.DisputesReply(self._state.position, disputes, recheck_round)

    async def find_voided_work(self, request: VoidedWorkRead) -> VoidedWorkReply:
        await self._applier.prepare_read(request)
        await self._voided_passes.wait_until_current()
        round_number, host_indexes = self._voided_passes.find_due_round(request.first_round)
        return VoidedWorkReply(self._state.position, round_number, host_indexes)

    def _find_recheck_round(self) -> int | None:
        if not self._voided_passes.is_current() or self._voided_passes.may_void_more():
            return 1 if self._state.rules.rechecks_final_work else None
        first_due = islice(self._voided_passes.iterate_due_rechecks(), 1)
        slots = *first_due, *list_requested_rechecks(self._state)
        return min((number for number, _ in slots), default=None)

    async def get_evidence(self, request: browsing.EvidenceRead) -> browsing.EvidenceReply:
        await self._applier.prepare_read(request)
        position, log_index = self._state.position, request.log_index
        state = self._state
        convictions = [
            *state.convictions.values(),
            *(item.conviction for item in list_pardons(state)),
        ]
        incident_lists = convictions, state.rollbacks, state.advisories, state.variations
        if all(item.log_index != log_index for items in incident_lists for item in items):
            raise NotFoundError(f"no conviction has log_index={log_index}")
        is_game_open = any(game.verdict_index == log_index for game in list_open_games(state))
        game_index = state.game_indexes.get(log_index)
        evidence = await self._evidence.get_value(
            game_index or log_index, lambda: self._load_evidence(game_index or log_index)
        )
        return browsing.EvidenceReply(position, replace(evidence, is_game_open=is_game_open))

    async def _load_final_round(self, round_number: int) -> FinalPages:
        async def load_pages() -> FinalPages:
            details = await self._history.load_details(round_number)
            return FinalPages.from_round(details.final_round)

        return await self._final_pages.get_value(round_number, load_pages)

    async def _load_evidence(self, log_index: int) -> EvidenceSummary:
        encoded_entry, *_ = await self._log.read_entries(log_index, max_bytes=1)
        command = decode(encoded_entry, Entry).command
        if isinstance(command, RecordGame):
            result = command.result
            return replace(
                await self._load_evidence(result.verdict_index),
                false_operations=tuple(map(_summarize_fraud_proof, result.fraud_proofs)),
                exchange_count=result.summary.exchange_count,
                game=result.summary,
                game_index=log_index,
            )
        if isinstance(command, RecordVariation):
            return EvidenceSummary(command.header.body, is_varying=True)
        if isinstance(command, RecordEquivocation):
            return EvidenceSummary(command.proof.first.body, command.proof.second.body)
        if isinstance(command, PresumeFakes):
            return EvidenceSummary(None, presumed_count=len(command.selection.contribution_ids))
        if isinstance(command, RecordReport | RecordClosing | Enroll):
            return EvidenceSummary(None)
        if not isinstance(command, RecordVerdict):
            raise NotFoundError(f"the entry at log_index={log_index} holds no evidence")
        return EvidenceSummary(
            command.verdict.header.body,
            false_operations=tuple(map(_summarize_fraud_proof, command.verdict.fraud_proofs)),
            reexecution=command.verdict.reexecution,
            exchange_count=command.verdict.exchange_count,
        )

    def _list_non_final_work(
        self, index: ParticipantIndex
    ) -> tuple[list[SlotSummary], list[browsing.AuditCounts]]:
        rounds = self._state.rounds
        passed, pending = count_audits(self._state, index)
        slots = [
            self._summarize_slot(contribution)
            for round_ in rounds.values()
            if (contribution := find_current_contribution(round_, index))
        ]
        audits = [
            browsing.AuditCounts(number, passed[number], pending[number]) for number in rounds
        ]
        return slots, [item for item in audits if item.passed_count or item.pending_count]

    def _summarize_slot(self, contribution: Contribution) -> SlotSummary:
        header, pending_audit = contribution.header, None
        if audit := self._state.audits.find_audit(contribution.contribution_id):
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
