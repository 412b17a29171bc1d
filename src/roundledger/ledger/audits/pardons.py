"""The owner's pardon of a convicted key, whose hardware may have been at fault."""

from collections.abc import Sequence
from functools import partial

from roundledger.ledger.audits.state import DisprovedPass, Probation
from roundledger.ledger.state import Contribution, LedgerState, RejectedCommandError, Round
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.history import Conviction, Offence, PardonedConviction
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.probation import ProbationStatus

PROBATION_CONTRIBUTION_COUNT = 32


def has_unsettled_work(state: LedgerState, index: ParticipantIndex) -> bool:
    for dispute in state.disputes:
        if index in (dispute.header.executor_index, dispute.challenge.body.challenger_index):
            return True
    struck = (item for round_ in state.rounds.values() for item in round_.struck.values())
    return any(item.executor_index == index and item.finding is None for item in struck)


def check_pardon(state: LedgerState, participant_indexes: Sequence[ParticipantIndex]) -> None:
    if not state.rules.allows_pardons:
        raise RejectedCommandError("a version 1 run has no pardons; send a new invite instead")
    for index in participant_indexes:
        if index not in state.convictions:
            if not state.audits.is_on_probation(index):
                raise RejectedCommandError(f"participant {index} is not convicted or on probation")
        elif has_unsettled_work(state, index):
            raise RejectedCommandError(
                f"the referee is still checking the work of participant {index}; try again later"
            )


def apply_pardon(state: LedgerState, participant_index: ParticipantIndex) -> None:
    """Lift the key's probation, and end its conviction."""
    if probation := state.audits.probations.get(participant_index):
        probation.status = ProbationStatus.EXHAUSTED
    if participant_index in state.convictions:
        end_conviction(state, participant_index)


def end_conviction(state: LedgerState, participant_index: ParticipantIndex) -> None:
    """The key's struck work and voided passes stay removed."""
    conviction = state.convictions.pop(participant_index)
    pardon = PardonedConviction(conviction, state.log_index, state.last_opened_round)
    state.audits.pardons.setdefault(participant_index, []).append(pardon)
    state.audits.unpardoned_headers.pop(participant_index, None)
    facts = state.participants[participant_index].audits
    facts.probation_count = PROBATION_CONTRIBUTION_COUNT
    facts.pardoned_unaudited_count = facts.unaudited_count


def record_unpardoned_header(state: LedgerState, header: Header) -> None:
    """Call when `header` is accepted."""
    if is_slot_pardoned(state, header.executor_index, header.slot):
        state.audits.unpardoned_headers.setdefault(header.executor_index, []).append(header)


def list_replayable_records(state: LedgerState, round_: Round) -> list[Contribution]:
    """Return the unchecked headers from before a pardon whose abandoned base has returned.

    Anybody could upload one again, and a fake would then convict its executor for pardoned work.
    Only a substitute has any, because a convicted host never returns to its own slot.
    """
    substitutes = round_.appointed_hosts.keys() & state.audits.pardons.keys()
    host_indexes = {host for index in substitutes for host in round_.appointed_hosts[index]}
    return [item for host in sorted(host_indexes) for item in _list_replayable(state, round_, host)]


def _list_replayable(
    state: LedgerState, round_: Round, host_index: ParticipantIndex
) -> list[Contribution]:
    pardons = state.audits.pardons
    if not (state.rules.limits_pardons and pardons):
        return []
    return [
        item
        for item in round_.list_records(host_index)
        if item.contribution_id in round_.abandoned
        and item.executor_index in pardons
        and item.is_substituted
        and item.finding is None
        and item.header.slot.base_digest == round_.base_digest
        and item.accept_index < pardons[item.executor_index][-1].log_index
    ]


def is_replayable(state: LedgerState, header: Header) -> bool:
    round_ = state.rounds.get(header.slot.round_number)
    records = _list_replayable(state, round_, header.slot.host_index) if round_ else []
    return any(item.header == header for item in records)


def record_disproved_pass(state: LedgerState, index: ParticipantIndex, slot: Slot) -> None:
    """Call after the verdict's convictions, when `index` is convicted or has a pardon."""
    if not state.audits.is_on_probation(index):
        exhausted = ProbationStatus.EXHAUSTED
        state.audits.probations.setdefault(index, Probation(exhausted)).status = exhausted
    if not _has_disproved_pass(state, index, slot):
        conviction = state.convictions.get(index) or state.audits.pardons[index][-1].conviction
        disproved = DisprovedPass(slot, conviction.log_index)
        state.audits.disproved_passes.setdefault(index, []).append(disproved)
        if state.rules.counts_disproved_passes and conviction.offence is not Offence.FALSE_PASS:
            state.certificate_link = state.link


def _has_disproved_pass(state: LedgerState, index: ParticipantIndex, slot: Slot) -> bool:
    return any(item.slot == slot for item in state.audits.disproved_passes.get(index, ()))


def list_pardons(state: LedgerState) -> list[PardonedConviction]:
    return [pardon for pardons in state.audits.pardons.values() for pardon in pardons]


def select_pardons(state: LedgerState, *, by_probation: bool) -> tuple[PardonedConviction, ...]:
    """Return the convictions that the start of a probation has ended, or else the owner's order."""
    start_indexes = {item.start_index for item in state.audits.probations.values()}
    return tuple(i for i in list_pardons(state) if (i.log_index in start_indexes) == by_probation)


def list_offenders(state: LedgerState) -> list[ParticipantIndex]:
    """Return the key of every conviction, pardoned or not. No pardon changes a certificate."""
    pardoned = (pardon.conviction.participant_index for pardon in list_pardons(state))
    return sorted((*state.convictions, *pardoned))


def find_conviction(
    state: LedgerState, index: ParticipantIndex, round_number: RoundNumber
) -> Conviction | None:
    """Return the conviction, pardoned or not, that casts most doubt on a key's work in a round."""
    current = state.convictions.get(index)
    if not is_round_pardoned(state, index, round_number):
        return current
    pardons = state.audits.pardons[index]
    pardoned = (item.conviction for item in pardons if round_number <= item.last_round)
    return max(filter(None, (*pardoned, current)), key=partial(includes_false_pass, state))


def includes_false_pass(state: LedgerState, conviction: Conviction) -> bool:
    """A conviction for another offence includes the passes that were disproved since."""
    disproved = state.audits.disproved_passes.get(conviction.participant_index, ())
    return conviction.offence is Offence.FALSE_PASS or (
        state.rules.counts_disproved_passes
        and any(item.conviction_index == conviction.log_index for item in disproved)
    )


def is_round_pardoned(
    state: LedgerState, index: ParticipantIndex, round_number: RoundNumber
) -> bool:
    """Return whether the round had opened by the key's latest pardon."""
    pardons = state.audits.pardons.get(index)
    return pardons is not None and round_number <= pardons[-1].last_round


def precedes_pardon(state: LedgerState, header: Header, log_index: int) -> bool:
    """Return whether a message about `header`, sent at `log_index`, is from before its pardon.

    It may carry a fake that the pardon covers. A running executor sends its update again.
    """
    index = header.executor_index
    is_covered = is_round_pardoned(state, index, header.slot.round_number)
    return is_covered and log_index < state.audits.pardons[index][-1].log_index


def is_pardoned(state: LedgerState, index: ParticipantIndex, header: Header) -> bool:
    """Return whether evidence about `header` is old, and must not convict `index` again."""
    if index != header.executor_index:
        if state.rules.limits_pardons and _has_disproved_pass(state, index, header.slot):
            return True
        return _was_convicted_for(state, index, header.slot) and not state.list_disputes(header)
    if state.rules.limits_pardons and header in state.audits.unpardoned_headers.get(index, ()):
        return False
    return is_slot_pardoned(state, index, header.slot) and state.find_contribution(header) is None


def _was_convicted_for(state: LedgerState, index: ParticipantIndex, slot: Slot) -> bool:
    return any(pardon.conviction.slot == slot for pardon in state.audits.pardons.get(index, ()))


def is_slot_pardoned(state: LedgerState, index: ParticipantIndex, slot: Slot) -> bool:
    """Return whether the key may have signed a header for `slot` before its latest pardon."""
    is_old = is_round_pardoned(state, index, slot.round_number)
    return is_old or _was_convicted_for(state, index, slot)


def is_punishable(state: LedgerState, index: ParticipantIndex, slot: Slot) -> bool:
    """Return whether an offence in `slot` would convict the key or exhaust its pending probation.

    A second proof about the slot of its conviction may show the same fault of its hardware.
    """
    conviction = state.convictions.get(index)
    return conviction is None or (
        state.rules.exhausts_pending_probations
        and state.audits.get_probation_status(index) is ProbationStatus.PENDING
        and conviction.slot != slot
    )


def can_convict_equivocator(state: LedgerState, header: Header) -> bool:
    index, slot = header.executor_index, header.slot
    return is_punishable(state, index, slot) and not is_slot_pardoned(state, index, slot)
