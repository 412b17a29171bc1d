"""Revisions of the rules of a version 2 ledger. Each applies from the entry that activates it.

Earlier entries keep their effects, and earlier certificates their contents. The state collects
the facts that a revision needs from the first entry on. docs/formats.md lists the changed rules.
"""

from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.entries import ActivateRevision


def needs_revision(state: LedgerState) -> bool:
    """Release 0.1.0 must still replay a version 1 run, so such a run is never revised."""
    return state.manifest.format_version > 1 and not state.revision


def activate_revision(state: LedgerState, command: ActivateRevision) -> None:
    if not needs_revision(state):
        raise RejectedCommandError(f"revision {command.revision} does not apply to this ledger")
    # The revised rules count the passes of earlier rounds differently.
    state.revision, state.certificate_link = command.revision, state.link
