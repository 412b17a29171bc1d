"""The rules for changing what the slots of later rounds compute."""

from roundledger.ledger.added_data import check_added_dataset
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.amendments import (
    LOCAL_STEPS,
    MAX_TRAINING_AMENDMENTS,
    Training,
    TrainingAmendment,
    TrainingChange,
    hash_pass_inputs,
)
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.orders import AmendTraining


def build_training_amendment(state: LedgerState, action: AmendTraining) -> TrainingAmendment:
    """A round that has opened keeps its training, also when a rollback recomputes it."""
    return TrainingAmendment(change=action.change, first_round=state.last_opened_round + 1)


def check_training_change(state: LedgerState, action: AmendTraining) -> None:
    if not state.rules.amends_training:
        raise RejectedCommandError("the training can be amended only under revision 2")
    program = state.manifest.recipe.program
    if action.change.is_upper:
        raise RejectedCommandError("an order cannot set is_upper")
    if action.change == TrainingChange():
        raise RejectedCommandError("the order changes nothing")
    if action.change.dataset:
        check_added_dataset(state, action.change.dataset)
    changes_steps = action.change.local_steps or action.change.upper_step_factor > 1
    if changes_steps and LOCAL_STEPS not in program.settings:
        raise RejectedCommandError(f"program {program.name!r} has no setting {LOCAL_STEPS!r}")
    count = sum(isinstance(item.body.action, AmendTraining) for item in state.orders)
    if count >= MAX_TRAINING_AMENDMENTS:
        raise RejectedCommandError(f"a run can amend its training {MAX_TRAINING_AMENDMENTS} times")


def select_header_training(state: LedgerState, signed_header: SignedHeader) -> Training:
    """Return the training of a header's slot, at the level that its signature names."""
    if not state.training_amendments:
        return ()
    return state.amendments.select_header(signed_header).training


def names_slot_level(state: LedgerState, signed_header: SignedHeader) -> bool:
    """Return False if a non-final round has another level for the slot than the header names."""
    slot = signed_header.body.slot
    round_ = state.rounds.get(slot.round_number)
    if not (round_ and (level := round_.upper_level)):
        return True
    is_upper = signed_header.exclusions_digest == level.named_digest
    return is_upper == (slot.host_index in level.host_indexes)


def check_header_level(state: LedgerState, signed_header: SignedHeader) -> None:
    """An executor could sign its true result again at the other level, to disprove its passes."""
    if not names_slot_level(state, signed_header):
        raise RejectedCommandError("the header names another level than its slot has")


def compute_pass_suffix(state: LedgerState, signed_header: SignedHeader) -> Digest | None:
    """Return what the signature of a pass must name. This is no rule of the transition."""
    training = select_header_training(state, signed_header)
    return hash_pass_inputs(signed_header.exclusions_digest, training)
