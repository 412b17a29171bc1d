"""What the owner's orders change in the slots of later rounds. See journal/amended-training.md."""

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import NamedRecord, Positive, Record, Unsigned
from roundledger.protocol.takedowns import Exclusion, hash_exclusions, select_exclusions

# The entry of `ProgramSpec.settings` that `TrainingChange.local_steps` replaces.
LOCAL_STEPS = "local_steps"
# Every participant holds them.
MAX_TRAINING_AMENDMENTS = 1024


class TrainingChange(NamedRecord, frozen=True, kw_only=True):
    """A field at its default changes nothing."""

    local_steps: Unsigned = 0


class TrainingAmendment(NamedRecord, frozen=True, kw_only=True):
    change: TrainingChange
    first_round: Positive


# In the order of the ledger, and so of `first_round`.
Training = tuple[TrainingAmendment, ...]


def select_training(training: Training, round_number: int) -> Training:
    return tuple(item for item in training if item.first_round <= round_number)


def hash_training(training: Training) -> Digest | None:
    """Return what the signature of a challenge or a trace claim names besides its statement."""
    return hash_values("training", training) if training else None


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

    def compute_digest(self) -> Digest:
        if not self.training:
            return hash_exclusions(self.exclusions)
        return hash_values("amendments", self)

    def compute_named_digest(self) -> Digest | None:
        """Return what duties, and the signature of a header, name."""
        return self.compute_digest() if self.exclusions or self.training else None


NO_AMENDMENTS = Amendments()
