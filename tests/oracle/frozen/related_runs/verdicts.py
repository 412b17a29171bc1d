"""The convictions that a run reports to its related runs. Each keeps the id of its origin."""

from collections.abc import Iterable
from itertools import chain

from msgspec.structs import replace

from roundledger.protocol.history import Conviction, Offence
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.related_runs import KeyVerdict
from tests.oracle.frozen.audits.pardons import includes_false_pass, list_pardons
from tests.oracle.frozen.audits.probation import leads_to_probation
from tests.oracle.frozen.related_runs.state import ImportedVerdict
from tests.oracle.frozen.state import LedgerState


def find_verdict_index(state: LedgerState, verdict: KeyVerdict) -> ParticipantIndex:
    """An invite whose enrollment a restore has lost is valid again, and gets another index."""
    return state.invite_indexes.get(verdict.invite_id or b"", verdict.conviction.participant_index)


def list_key_verdicts(state: LedgerState, index: ParticipantIndex) -> list[ImportedVerdict]:
    """Return the imported verdicts that name the participant's invite id, or else its index."""
    participant, verdicts = state.participants[index], state.related.verdicts
    candidates = chain(*verdicts.values()) if participant.invite_id else verdicts.get(index, [])
    invite = participant.invite_id, participant.audits.invite_key
    return [i for i in candidates if (i.verdict.invite_id, i.verdict.invite_key) == invite]


def _has_inherited_pardon(state: LedgerState, index: ParticipantIndex, log_index: int) -> bool:
    """Return whether the conviction at `log_index` precedes the hand-over, and has ended.

    A successor inherits such a key only together with that pardon or probation.
    """
    return log_index <= (state.handover_index or state.log_index) and any(
        log_index < item.log_index for item in state.audits.pardons.get(index, ())
    )


def _has_own_false_pass(state: LedgerState, conviction: Conviction) -> bool:
    """Return whether a verdict of this ledger, and not an imported one, disproved a pass."""
    if conviction.offence is Offence.FALSE_PASS:
        return True
    index = conviction.participant_index
    imported = {item.verdict.conviction.slot for item in list_key_verdicts(state, index)}
    return includes_false_pass(state, conviction) and any(
        item.conviction_index == conviction.log_index and item.slot not in imported
        for item in state.audits.disproved_passes[index]
    )


def _iterate_own_verdicts(state: LedgerState) -> Iterable[KeyVerdict]:
    for conviction in (*(i.conviction for i in list_pardons(state)), *state.convictions.values()):
        index, has_false_pass = conviction.participant_index, _has_own_false_pass(state, conviction)
        if has_false_pass or conviction.offence is not Offence.RELATED_RUN:
            participant = state.participants[index]
            yield KeyVerdict(
                conviction=conviction,
                has_false_pass=has_false_pass,
                invite_id=participant.invite_id,
                invite_key=participant.audits.invite_key,
                is_inherited=participant.has_fixed_index and state.manifest.parent is not None,
                is_on_probation=leads_to_probation(state, conviction),
                is_pardoned=_has_inherited_pardon(state, index, conviction.log_index),
                run_id=state.run_id,
            )


def list_verdicts(state: LedgerState) -> tuple[KeyVerdict, ...]:
    imported = (
        replace(item.verdict, is_on_probation=state.audits.is_on_probation(index), is_pardoned=True)
        if _has_inherited_pardon(state, index, item.log_index)
        else item.verdict
        for item in chain(*state.related.verdicts.values())
        for index in [find_verdict_index(state, item.verdict)]
    )
    return *_iterate_own_verdicts(state), *imported


def select_new_verdicts(state: LedgerState, verdicts: Iterable[KeyVerdict]) -> list[KeyVerdict]:
    """Return those that the ledger lacks, or holds only from before their false pass."""

    def is_new(verdict: KeyVerdict) -> bool:
        held = state.related.verdicts.get(verdict.conviction.participant_index, ())
        return verdict.run_id != state.run_id and not any(
            item.verdict.verdict_id == verdict.verdict_id
            and item.verdict.has_false_pass >= verdict.has_false_pass
            for item in held
        )

    return list(filter(is_new, verdicts))
