"""A slot whose result varies on the referee. The program is at fault, so nobody is convicted."""

from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Finding, Variation
from tests.oracle.frozen.audits import hooks as audit_hooks
from tests.oracle.frozen.audits.final_audits import discard_settled_audits
from tests.oracle.frozen.audits.presumed_passes import discard_presumed_passes
from tests.oracle.frozen.audits.rechecks import complete_recheck
from tests.oracle.frozen.audits.trials import complete_trial, list_trials
from tests.oracle.frozen.rollback import remove_varying_slot
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def record_variation(state: LedgerState, slot: Slot) -> None:
    """This needs no activation in version 1, where no earlier release logs the command."""
    round_ = state.rounds.get(slot.round_number)
    records = [
        contribution
        for contribution in (round_.list_records(slot.host_index) if round_ else ())
        if contribution.header.slot == slot and contribution.finding is not Finding.VARYING
    ]
    disputes = [dispute for dispute in state.disputes if dispute.header.slot != slot]
    rechecked = [
        item.header.body for item in state.audits.rechecks if item.header.body.slot == slot
    ]
    suspicions = [item for item in state.suspicions if item.first.body.slot != slot]
    is_open = len(disputes) < len(state.disputes) or len(suspicions) < len(state.suspicions)
    is_open |= any(i.target.header.body.slot == slot for i in state.audits.final_audits.values())
    unheld = (*list_trials(state), *(item.header for item in state.audits.presumed_passes))
    tried = [item.body for item in unheld if item.body.slot == slot]
    if not (records or rechecked or tried or is_open):
        raise RejectedCommandError("the slot is already settled")
    for header in rechecked:
        complete_recheck(state, header, is_correct=False)
    for header in tried:
        complete_trial(state, header)
        discard_presumed_passes(state, header)
    state.disputes, state.suspicions = disputes, suspicions
    state.variations.append(Variation(state.log_index, slot))
    discard_settled_audits(state)
    for contribution in records:
        contribution.finding, contribution.unconfirmed_challenges = Finding.VARYING, ()
        audit_hooks.record_dispute_change(state, contribution)
    if round_:
        host_index = slot.host_index if slot.base_digest == round_.base_digest else None
        remove_varying_slot(state, round_, host_index, round_.select_influential(records))
