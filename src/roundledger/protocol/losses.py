"""The held-out losses of final rounds, and when they show that training has diverged."""

from msgspec import Struct

from roundledger.protocol.encoding import MAX_INTEGER, Record, Unsigned
from roundledger.protocol.identifiers import (
    RoundField,
)

# Logged for a loss that is NaN, infinite or too large to hold.
NON_FINITE_MICRONATS = MAX_INTEGER
DIVERGENCE_PERCENT = 20
DIVERGENCE_NOTE = "; training may have diverged"


class RoundLoss(Record, frozen=True):
    round_number: RoundField
    loss_micronats: Unsigned

    def exceeds_best(self, best: "RoundLoss | None") -> bool:
        return self.loss_micronats == NON_FINITE_MICRONATS or (
            best is not None
            and 100 * self.loss_micronats > (100 + DIVERGENCE_PERCENT) * best.loss_micronats
        )

    def format_value(self) -> str:
        is_finite = self.loss_micronats != NON_FINITE_MICRONATS
        value = f"{self.loss_micronats / 1e6:.4f}" if is_finite else "not finite"
        return f"{value} in round {self.round_number}"


def describe_loss(loss: RoundLoss | None, best: RoundLoss | None) -> str:
    text = loss.format_value() if loss else "not measured"
    text += f", best {best.format_value()}" if best else ""
    # A better loss of a later round shows progress.
    earlier_best = best if best and loss and best.round_number < loss.round_number else None
    return text + (DIVERGENCE_NOTE if loss and loss.exceeds_best(earlier_best) else "")


def _select_lower(best: RoundLoss | None, loss: RoundLoss) -> RoundLoss | None:
    limit = best.loss_micronats if best else NON_FINITE_MICRONATS
    return loss if loss.loss_micronats < limit else best


class LossHistory(Struct):
    latest: RoundLoss | None = None
    best: RoundLoss | None = None
    # The best since the owner last resumed the run, and how many losses in a row exceed it.
    reference: RoundLoss | None = None
    excess_count: int = 0
    is_diverged: bool = False

    def add_loss(self, loss: RoundLoss) -> None:
        self.latest, self.best = loss, _select_lower(self.best, loss)
        self.reference = _select_lower(self.reference, loss)
        self.excess_count = self.excess_count + 1 if loss.exceeds_best(self.reference) else 0

    def reset_reference(self) -> None:
        self.reference, self.excess_count, self.is_diverged = None, 0, False

    def describe_divergence(self) -> str:
        message = (
            "the run is paused: too many losses in a row were not finite or over "
            f"{DIVERGENCE_PERCENT}% above the best. `roundledger resume` trains on"
        )
        if self.best is None:
            return message
        fetch = f"`roundledger fetch --round {self.best.round_number}`"
        return f"{message}; to continue from the best round, pass {fetch} to `init --from`"
