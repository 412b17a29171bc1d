"""The phases of a round, and the only ways from one to another."""

from enum import StrEnum

from roundledger.protocol.api.reads import Phase
from tests.oracle.frozen.state import RejectedCommandError, Round


class RoundEvent(StrEnum):
    OPEN = "open"
    SEAL = "seal"
    COMMIT = "commit"
    FINALIZE = "finalize"
    # A rollback that keeps the round's base: its updates are summed again.
    VOID_SEAL = "void the seal of"
    # A rollback that replaces the round's base once the head reaches it.
    ABANDON = "abandon"


# A new round starts as ABANDONED, which is the phase of a round without a usable base.
ROUND_TRANSITIONS = {
    (Phase.ABANDONED, RoundEvent.OPEN): Phase.OPEN,
    (Phase.OPEN, RoundEvent.SEAL): Phase.SEALED,
    (Phase.SEALED, RoundEvent.COMMIT): Phase.COMMITTED,
    (Phase.COMMITTED, RoundEvent.FINALIZE): Phase.FINAL,
    (Phase.OPEN, RoundEvent.VOID_SEAL): Phase.OPEN,
    (Phase.SEALED, RoundEvent.VOID_SEAL): Phase.OPEN,
    (Phase.COMMITTED, RoundEvent.VOID_SEAL): Phase.OPEN,
    (Phase.ABANDONED, RoundEvent.ABANDON): Phase.ABANDONED,
    (Phase.OPEN, RoundEvent.ABANDON): Phase.ABANDONED,
    (Phase.SEALED, RoundEvent.ABANDON): Phase.ABANDONED,
    (Phase.COMMITTED, RoundEvent.ABANDON): Phase.ABANDONED,
}


def advance_phase(round_: Round, event: RoundEvent) -> None:
    phase = ROUND_TRANSITIONS.get((round_.phase, event))
    if phase is None:
        raise RejectedCommandError(
            f"cannot {event} round {round_.round_number}: it is already {round_.phase}"
        )
    round_.phase = phase
