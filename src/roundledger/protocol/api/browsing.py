"""Paged replica reads that summarize the ledger for display. They carry no signatures."""

from typing import Annotated

import msgspec

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import ParticipantReply, build_read_route
from roundledger.protocol.audits import AuditReason, SlotResult
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.games import GameSummary
from roundledger.protocol.history import StruckContribution
from roundledger.protocol.identifiers import (
    LogIndexField,
    ParticipantField,
    PositiveRoundField,
    RoundField,
)
from roundledger.protocol.rpc import Endpoint

PageSize = Annotated[int, msgspec.Meta(ge=1, le=500)]
# The number of rounds that one page of a host's slots covers.
HOST_PAGE_ROUNDS = 12


class PageRead(Read, frozen=True, kw_only=True):
    offset: Unsigned = 0
    max_count: PageSize = 100


class ParticipantsReply(Reply, frozen=True):
    total_count: Unsigned
    participants: tuple[ParticipantReply, ...]
    # For each, as `HostSlotsReply.absence_ms`.
    absences_ms: tuple[Unsigned | None, ...] = ()


class PendingAudit(Message, frozen=True):
    reason: AuditReason
    assignee_index: Unsigned | None


class SlotSummary(Message, frozen=True):
    round_number: RoundField
    host_index: ParticipantField
    executor_index: ParticipantField
    accept_index: LogIndexField
    # Whether a pass of it stands.
    is_reexecuted: bool
    # Empty for a re-executed slot if the referee did it.
    auditor_indexes: tuple[ParticipantField, ...]
    pending_audit: PendingAudit | None


class RoundSlotsRead(PageRead, frozen=True):
    round_number: PositiveRoundField


class RoundSlotsReply(Reply, frozen=True):
    total_count: Unsigned
    slots: tuple[SlotSummary, ...]
    # Of all the round's slots.
    verified_count: Unsigned = 0
    # The same page of the struck contributions.
    struck: tuple[StruckContribution, ...] = ()


class HostSlotsRead(Read, frozen=True):
    participant_index: ParticipantField
    # None: the latest opened round.
    last_round: Positive | None = None
    # Ends the page no later than the reply's `active_round`.
    skips_idle_rounds: bool = False


class AuditCounts(Message, frozen=True):
    round_number: RoundField
    passed_count: Unsigned
    pending_count: Unsigned


class HostSlotsReply(Reply, frozen=True):
    first_round: Unsigned
    last_round: Unsigned
    slots: tuple[SlotSummary, ...]
    audits: tuple[AuditCounts, ...] = ()
    # The latest round that it contributed to or audited. None if none has been found yet.
    active_round: Positive | None = None
    # 0 while it is online. None if it has not been since the replica started.
    absence_ms: Unsigned | None = None


class DisputeSummary(Message, frozen=True):
    open_index: LogIndexField
    header: Header
    challenger_index: ParticipantField


class DisputesReply(Reply, frozen=True):
    disputes: tuple[DisputeSummary, ...]
    # The earliest final round that the referee may yet re-execute, because its passes are void.
    first_recheck_round: Positive | None = None


class EvidenceRead(Read, frozen=True):
    # That of a conviction, a rollback, an advisory or a variation.
    log_index: Positive


class FalseOperation(Message, frozen=True):
    """A fraud proof without its witness."""

    party_index: ParticipantField
    step_index: Unsigned
    operation_index: Unsigned
    operation_name: str
    input_state_digest: Digest
    claimed_state_digest: Digest
    witness_bytes: Unsigned


class EvidenceSummary(Message, frozen=True):
    # None: the entry presumes fakes, or applies a verdict of a related run.
    header: Header | None
    # The other header of an equivocation.
    conflicting_header: Header | None = None
    false_operations: tuple[FalseOperation, ...] = ()
    reexecution: SlotResult | None = None
    exchange_count: Unsigned = 0
    # The referee obtained different results for the slot.
    is_varying: bool = False
    # The struck contributions that the referee had no time for, and named as presumed fakes.
    presumed_count: Unsigned = 0
    # The game continues after the verdict.
    is_game_open: bool = False
    # The result of that game, and the entry that holds it and its fraud proofs.
    game: GameSummary | None = None
    game_index: Unsigned | None = None


class EvidenceReply(Reply, frozen=True):
    evidence: EvidenceSummary


LIST_PARTICIPANTS = Endpoint(
    "list_participants",
    PageRead,
    ParticipantsReply,
    "One page of the enrolled hosts and auditors.",
    build_read_route("/v1/participants"),
)
LIST_ROUND_SLOTS = Endpoint(
    "list_round_slots",
    RoundSlotsRead,
    RoundSlotsReply,
    "One page of a round's filled slots, in order of host index.",
    build_read_route("/v1/rounds/{round_number}/slots"),
)
LIST_HOST_SLOTS = Endpoint(
    "list_host_slots",
    HostSlotsRead,
    HostSlotsReply,
    "A participant's slots and audits in one page of rounds.",
    build_read_route("/v1/participants/{participant_index}/slots"),
)
LIST_DISPUTES = Endpoint(
    "list_disputes", Read, DisputesReply, "The open disputes.", build_read_route("/v1/disputes")
)
GET_EVIDENCE = Endpoint(
    "get_evidence",
    EvidenceRead,
    EvidenceReply,
    "A summary of the evidence behind a conviction.",
    build_read_route("/v1/evidence/{log_index}"),
)
