"""Revisions of the rules of a version 2 ledger. Each applies from the entry that activates it.

Earlier entries keep their effects, and earlier certificates their contents. The state collects
the facts that a revision needs from the first entry on. `protocol.rules` lists the changed rules.
"""

from roundledger.protocol.entries import ActivateRevision
from roundledger.protocol.rules import LATEST_REVISION
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def needs_revision(state: LedgerState) -> bool:
    """Return whether the leader must log the latest revision before any other command."""
    return state.rules.is_revisable and state.revision < LATEST_REVISION


def activate_revision(state: LedgerState, command: ActivateRevision) -> None:
    """A revision includes all earlier ones, so a ledger may skip those."""
    if not state.rules.is_revisable or command.revision <= state.revision:
        raise RejectedCommandError(f"revision {command.revision} does not apply to this ledger")
    # The revised rules count the passes of earlier rounds differently.
    state.revision, state.certificate_link = command.revision, state.link
