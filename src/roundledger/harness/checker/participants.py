"""Compares the replies about participants and their slots with the timeline."""

from collections.abc import Sequence

from roundledger.harness.checker.rounds import NEVER, AcceptedHeader
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api import browsing
from roundledger.protocol.api.reads import ParticipantReply
from roundledger.protocol.history import Conviction


def check_participant(timeline: Timeline, reply: ParticipantReply, log_index: int) -> None:
    index = reply.participant_index
    member = timeline.members.get(index)
    if member is None or member.enroll_index > log_index:
        raise ViolationError(Check.SINGLE_STATE, f"participant {index} has not enrolled")
    require_fields(Check.SINGLE_STATE, reply, **member._asdict())
    is_revoked = index in timeline.states[log_index].terms.revocations
    require_fields(Check.OWNER_ORDER, reply, is_revoked=is_revoked)
    credit = timeline.count_credit(index, log_index)
    require_fields(Check.HONEST_WORK_KEPT, reply, credited_round_count=credit)
    expected = timeline.find_conviction_index(index, log_index)
    actual = reply.conviction and reply.conviction.log_index
    require_equal(Check.SINGLE_STATE, "the conviction's log_index", actual, expected)


def check_conviction(timeline: Timeline, conviction: Conviction) -> None:
    index, log_index = conviction.participant_index, conviction.log_index
    if timeline.find_conviction_index(index, log_index) != log_index:
        message = f"participant {index} was convicted at {log_index=}, which proves no offence"
        raise ViolationError(Check.CONVICTION_EVIDENCE, message)


def count_active_roles(timeline: Timeline, log_index: int) -> dict[str, int]:
    """Return the fields of a status that count hosts and auditors."""
    barred = {*timeline.states[log_index].terms.revocations, *timeline.list_convicted(log_index)}
    active = {
        index: member
        for index, member in timeline.members.items()
        if member.enroll_index <= log_index and index not in barred
    }
    return {
        "host_count": sum(member.is_host for member in active.values()),
        "auditor_count": sum(
            member.is_auditor and not timeline.is_on_probation(index, log_index)
            for index, member in active.items()
        ),
    }


def check_round_slots(
    timeline: Timeline,
    request: browsing.RoundSlotsRead,
    reply: browsing.RoundSlotsReply,
    log_index: int,
) -> None:
    slots = timeline.list_lineage_slots(request.round_number, log_index)
    require_fields(Check.CONTRIBUTION_SET, reply, total_count=len(slots))
    _check_slots(reply.slots, slots[request.offset :][: request.max_count], log_index)


def check_host_slots(
    timeline: Timeline,
    request: browsing.HostSlotsRead,
    reply: browsing.HostSlotsReply,
    log_index: int,
) -> None:
    last_round = min(request.last_round or NEVER, timeline.states[log_index].last_opened_round)
    require_fields(Check.SINGLE_STATE, reply, last_round=last_round)
    slots = [
        accepted
        for round_number in range(reply.first_round, last_round + 1)
        for accepted in timeline.list_lineage_slots(round_number, log_index)
        if accepted.header.slot.host_index == request.participant_index
    ]
    _check_slots(reply.slots, slots, log_index)


def check_reexecution_claim(accepted: AcceptedHeader | None, log_index: int) -> None:
    if not (accepted and accepted.passes and accepted.passes[0][0] <= log_index):
        raise ViolationError(Check.REQUIRED_AUDITS, "a slot without a pass is called re-executed")


def _check_slots(
    summaries: Sequence[browsing.SlotSummary], slots: Sequence[AcceptedHeader], log_index: int
) -> None:
    require_equal(Check.CONTRIBUTION_SET, "the number of slots", len(summaries), len(slots))
    for summary, accepted in zip(summaries, slots, strict=True):
        require_fields(
            Check.CONTRIBUTION_SET,
            summary,
            round_number=accepted.header.slot.round_number,
            host_index=accepted.header.slot.host_index,
            executor_index=accepted.header.executor_index,
            accept_index=accepted.accept_index,
        )
        if summary.is_reexecuted:
            check_reexecution_claim(accepted, log_index)
