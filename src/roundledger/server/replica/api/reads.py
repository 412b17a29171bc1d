"""Reads of rounds, participants and incidents.

A handler first loads the final rounds that it needs. It then builds its reply without an await
after `prepare_read`, so each reply describes one state.
"""

from bisect import bisect_right

from msgspec.structs import replace

from roundledger.ledger.audits.pardons import select_pardons
from roundledger.ledger.audits.standing import is_still_verified, select_verified
from roundledger.ledger.bases import find_abandoned_base, list_retained_commits
from roundledger.ledger.certification import list_voided_contributions, list_withdrawals
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.state import Round
from roundledger.protocol.api import reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.invites import InviteRead
from roundledger.protocol.enrollment import format_invite_id
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.nodes import AddNode
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.versions import PROTOCOL_VERSION
from roundledger.server.node import NodeContext
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.shared_cache import SharedCache
from roundledger.server.replica.state.summaries import (
    list_current_rows,
    summarize_participant,
    summarize_round,
)
from roundledger.server.replica.state.voided_passes import VoidedPasses

# The most stripe results in one list of rounds. A list always has room for one round.
MAX_LISTED_RESULTS = 1_000
CACHED_LIST_COUNT = 16


class ReadService:
    def __init__(
        self,
        context: NodeContext,
        applier: Applier,
        history: HistoryStore,
        final_rounds: FinalRounds,
        voided_passes: VoidedPasses,
    ) -> None:
        self._context = context
        self._applier = applier
        self._state = applier.state
        self._history = history
        self._voided_passes = voided_passes
        self._final_rounds = final_rounds
        self._final_summaries: SharedCache[list[reads.RoundSummary]] = SharedCache(
            CACHED_LIST_COUNT
        )

    async def get_run(self, request: Read) -> reads.RunReply:
        await self._applier.prepare_read(request)
        context, nodes = self._context, self._state.nodes
        # A learner serves no client.
        omitted_names = nodes.removed_names.union(
            set(NodeRole.REPLICA.select_names(context.node_urls)).difference(nodes.voter_names)
        )
        return reads.RunReply(
            self._state.position,
            context.run.signed_manifest,
            {name: url for name, url in context.node_urls.items() if name not in omitted_names},
            PROTOCOL_VERSION,
            tuple(order for order in nodes.orders if not isinstance(order.body.action, AddNode)),
            tuple(group.member_indexes for group in self._state.groups),
        )

    async def list_rounds(self, request: reads.RoundsRead) -> reads.RoundsReply:
        state, voided_passes = self._state, self._voided_passes
        max_count = max(1, MAX_LISTED_RESULTS // state.manifest.recipe.stripe_count)
        stored: list[reads.RoundSummary] = []
        while True:
            await self._applier.prepare_read(request)
            numbers = range(request.first_round, state.last_opened_round + 1, request.stride)
            numbers = numbers[: min(request.max_count, max_count)]
            final_count = bisect_right(numbers, state.final_round)
            if len(stored) < final_count:
                stored += await self._load_final_summaries(numbers[len(stored) : final_count])
                continue
            counts = [voided_passes.find_round_count(item.round_number) for item in stored]
            if None not in counts:
                break
            # Hosts list rounds after a conviction, so this does not wait for the whole scan.
            for summary in stored:
                await voided_passes.scan_round(summary.round_number)
        final = [
            self._update_summary(item, count or 0)
            for item, count in zip(stored, counts, strict=True)
        ]
        non_final = [
            self._summarize_round(state.rounds[RoundNumber(n)]) for n in numbers[final_count:]
        ]
        return reads.RoundsReply(state.position, (*final, *non_final))

    async def get_round(self, request: reads.RoundRead) -> reads.RoundReply:
        await self._applier.prepare_read(request)
        state, number = self._state, request.round_number
        if number > state.last_opened_round:
            raise NotFoundError(f"round {number} has not opened")
        if number > state.final_round:
            round_ = state.rounds[number]
            return self._applier.memoize(("round", number), lambda: self._describe_round(round_))
        (summary,) = await self._load_final_summaries(range(number, number + 1))
        loaded = await self._final_rounds.get_round(number)
        await self._applier.prepare_read(request)
        final_round = loaded.final_round
        contributions = final_round.contributions
        reexecuted_hosts = tuple(
            item.host_index for item in contributions if is_still_verified(state, number, item)
        )
        voided = list_voided_contributions(state, number, contributions)
        return reads.RoundReply(
            state.position,
            self._update_summary(summary, len(voided)),
            loaded.headers,
            reexecuted_hosts,
            final_round.base_commit,
            final_round.retained_commits,
            final_round.struck,
            tuple(item.host_index for item in voided),
        )

    async def get_participant(self, request: reads.ParticipantRead) -> reads.ParticipantReply:
        if request.participant_index not in self._state.participants:
            await self._applier.synchronize()
        await self._applier.prepare_read(request)
        return summarize_participant(self._state, request.participant_index)

    async def get_invite(self, request: InviteRead) -> reads.ParticipantReply:
        indexes = self._state.invite_indexes
        if request.invite_id not in indexes:
            await self._applier.synchronize()
        await self._applier.prepare_read(request)
        if request.invite_id not in indexes:
            raise NotFoundError(f"invite {format_invite_id(request.invite_id)} is not redeemed")
        return summarize_participant(self._state, indexes[request.invite_id])

    async def get_incidents(self, request: Read) -> reads.IncidentsReply:
        await self._applier.prepare_read(request)
        state = self._state
        return reads.IncidentsReply(
            state.position,
            tuple(state.convictions.values()),
            tuple(state.rollbacks),
            tuple(state.advisories),
            tuple(state.taints),
            tuple(state.variations),
            withdrawals=list_withdrawals(state),
            pardons=select_pardons(state, by_probation=False),
            probations=select_pardons(state, by_probation=True),
            ancestors=list_ancestor_statuses(state),
        )

    async def _load_final_summaries(self, numbers: range) -> list[reads.RoundSummary]:
        return await self._final_summaries.get_value(
            numbers, lambda: self._history.load_summaries(numbers)
        )

    def _update_summary(self, summary: reads.RoundSummary, voided_count: int) -> reads.RoundSummary:
        """Add what followed its finality."""
        state, number = self._state, summary.round_number
        if voided_count:
            summary = replace(summary, reexecuted_count=summary.reexecuted_count - voided_count)
        loss_micronats = state.late_losses.get(number, NON_FINITE_MICRONATS)
        if loss_micronats < NON_FINITE_MICRONATS:
            summary = replace(summary, loss_micronats=loss_micronats)
        return summary

    def _summarize_round(self, round_: Round) -> reads.RoundSummary:
        key = ("summary", round_.round_number)
        return self._applier.memoize(key, lambda: summarize_round(self._state, round_))

    def _describe_round(self, round_: Round) -> reads.RoundReply:
        table, rows = self._state.table, list_current_rows(round_)
        verified_rows = rows[select_verified(self._state, rows)]
        return reads.RoundReply(
            self._state.position,
            self._summarize_round(round_),
            tuple(table.decode_headers(rows)),
            tuple(table.list_indexes(table.contributions["host"][verified_rows])),
            find_abandoned_base(self._state, round_),
            tuple(list_retained_commits(self._state, round_.round_number)),
            round_.list_struck_contributions(),
        )
