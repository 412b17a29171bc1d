"""The rules for changing what the slots of later rounds compute."""

from roundledger.protocol.amendments import (
    LOCAL_STEPS,
    MAX_TRAINING_AMENDMENTS,
    TrainingAmendment,
    TrainingChange,
)
from roundledger.protocol.orders import AmendTraining
from tests.oracle.frozen.added_data import check_added_dataset
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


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
