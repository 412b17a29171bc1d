"""What the owner's orders change in the slots of later rounds. See journal/amended-training.md."""

from typing import Annotated, NamedTuple

import msgspec

from roundledger.protocol.added_data import AddedDataset, AddedSpecs
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import NamedRecord, Positive, Record, Unsigned
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.takedowns import Exclusion, hash_exclusions, select_exclusions

# The entry of `ProgramSpec.settings` that `TrainingChange.local_steps` replaces.
LOCAL_STEPS = "local_steps"
# Every participant holds them.
MAX_TRAINING_AMENDMENTS = 1024
MAX_STEP_FACTOR = 16
StepFactor = Annotated[int, msgspec.Meta(ge=0, le=MAX_STEP_FACTOR)]


class TrainingChange(NamedRecord, frozen=True, kw_only=True):
    """A field at its default changes nothing."""

    dataset: AddedDataset | None = None
    # Only `UPPER_LEVEL` sets it, and no order may.
    is_upper: bool = False
    local_steps: Unsigned = 0
    # A slot of the upper level has this multiple of `local_steps`. 1: there is one level.
    upper_step_factor: StepFactor = 0


class TrainingAmendment(NamedRecord, frozen=True, kw_only=True):
    change: TrainingChange
    first_round: Positive


# In the order of the ledger, and so of `first_round`.
Training = tuple[TrainingAmendment, ...]
# It follows a round's amendments in the training of an upper slot, so every signature that names
# the training also names the level. See journal/work-levels.md.
UPPER_LEVEL = TrainingAmendment(change=TrainingChange(is_upper=True), first_round=1)


class StepCounts(NamedTuple):
    """The local steps of one round's slots."""

    lower_steps: int
    upper_step_factor: int = 1

    @property
    def upper_steps(self) -> int:
        return self.lower_steps * self.upper_step_factor

    def apply_change(self, change: TrainingChange) -> "StepCounts":
        factor = change.upper_step_factor or self.upper_step_factor
        return StepCounts(change.local_steps or self.lower_steps, factor)


def compute_work_size(recipe: Recipe, training: Training) -> StepCounts:
    """Return the size after all of `training`. A program without the setting has one step."""
    size = StepCounts(recipe.program.settings.get(LOCAL_STEPS, 1))
    for item in training:
        size = size.apply_change(item.change)
    return size


def get_upper_step_factor(training: Training) -> int:
    return next(filter(None, (item.change.upper_step_factor for item in reversed(training))), 1)


def get_work_factor(training: Training) -> int:
    """Return the cost of a slot with this training, in slots of the lower level."""
    return get_upper_step_factor(training) if UPPER_LEVEL in training[-1:] else 1


def select_training(training: Training, round_number: int) -> Training:
    return tuple(item for item in training if item.first_round <= round_number)


def list_added_specs(training: Training) -> AddedSpecs:
    return tuple(item.change.dataset.spec for item in training if item.change.dataset)


def hash_training(training: Training) -> Digest | None:
    """Return what the signature of a challenge or a trace claim names besides its statement."""
    return hash_values("training", training) if training else None


def select_named_training(training: Training, round_number: int, digest: Digest | None) -> Training:
    """Return the round's training, at the upper level if `digest` is its `hash_training`.

    A fraud proof that release 0.4.0 logged can name that level twice, which gives the same program.
    """
    selected = select_training(training, round_number)
    for upper in (*selected, UPPER_LEVEL), (*selected, UPPER_LEVEL, UPPER_LEVEL):
        if get_work_factor(upper) > 1 and digest == hash_training(upper):
            return upper
    return selected


def hash_pass_inputs(header_suffix: Digest | None, training: Training) -> Digest | None:
    """Return what a pass names. `training` is what its auditor executed.

    An auditor of release 0.3.0 executes the manifest's steps, and copies `header_suffix`.
    """
    return hash_values("pass-inputs", header_suffix, training) if training else header_suffix


class Amendments(Record, frozen=True):
    """With the manifest and the slot, they determine a contribution."""

    exclusions: tuple[Exclusion, ...] = ()
    training: Training = ()

    def select_round(self, round_number: int) -> "Amendments":
        """Return those that apply to the round. They cannot change once it has opened."""
        return Amendments(
            select_exclusions(self.exclusions, round_number),
            select_training(self.training, round_number),
        )

    def select_level(self, round_number: int, is_upper: bool) -> "Amendments":
        """Return those of a slot of that round. Without an upper level, every slot is lower."""
        selected = self.select_round(round_number)
        if is_upper and get_upper_step_factor(selected.training) > 1:
            return Amendments(selected.exclusions, (*selected.training, UPPER_LEVEL))
        return selected

    def select_named(self, round_number: int, named_digest: Digest | None) -> "Amendments":
        """Return those of a slot, at the level that its header's `exclusions_digest` names."""
        upper = self.select_level(round_number, is_upper=True)
        is_upper = UPPER_LEVEL in upper.training[-1:] and named_digest == upper.compute_digest()
        return upper if is_upper else self.select_round(round_number)

    def select_header(self, header: SignedHeader) -> "Amendments":
        return self.select_named(header.body.slot.round_number, header.exclusions_digest)

    def compute_digest(self) -> Digest:
        if not self.training:
            return hash_exclusions(self.exclusions)
        return hash_values("amendments", self)

    def compute_named_digest(self) -> Digest | None:
        """Return what duties, and the signature of a header, name."""
        return self.compute_digest() if self.exclusions or self.training else None


NO_AMENDMENTS = Amendments()
