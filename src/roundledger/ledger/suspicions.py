"""Equivocations that wait for the referee, because a plug-in's result may vary.

Two honest machines with one key then sign two headers.
See journal/equivocation-on-a-varying-slot.md.
"""

from roundledger.ledger.disputes import check_equivocation, has_varied
from roundledger.ledger.revisions import needs_revision
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.entries import RecordEquivocation, SuspectEquivocation
from roundledger.protocol.evidence import EquivocationProof
from roundledger.training.built_ins import BUILT_IN_PROGRAMS

# Bounds the state while no referee runs. A further equivocation convicts at once.
MAX_SUSPICIONS_PER_EXECUTOR = 64


def _is_suspected_or_varying(state: LedgerState, proof: EquivocationProof) -> bool:
    header = proof.first.body
    return has_varied(state, header.slot) or any(
        (item.first.body.slot, item.first.body.executor_index)
        == (header.slot, header.executor_index)
        for item in state.suspicions
    )


def build_equivocation_command(
    state: LedgerState, proof: EquivocationProof
) -> RecordEquivocation | SuspectEquivocation | None:
    """Return what the node that found `proof` logs. This is no rule of the transition."""
    if needs_revision(state) or state.manifest.recipe.program.name in BUILT_IN_PROGRAMS:
        return RecordEquivocation(proof)
    if _is_suspected_or_varying(state, proof):
        return None
    header = proof.first.body
    count = sum(
        item.first.body.executor_index == header.executor_index for item in state.suspicions
    )
    # A plug-in may raise on a slot of an unknown host, which would acquit without a limit.
    if header.slot.host_index in state.participants and count < MAX_SUSPICIONS_PER_EXECUTOR:
        return SuspectEquivocation(proof)
    return RecordEquivocation(proof)


def check_suspicion(state: LedgerState, proof: EquivocationProof) -> None:
    check_equivocation(state, proof)
    if needs_revision(state):
        raise RejectedCommandError("a suspicion needs revision 1")
    if _is_suspected_or_varying(state, proof):
        raise RejectedCommandError("the referee is trying the slot, or has found that it varies")


def record_suspicion(state: LedgerState, proof: EquivocationProof) -> None:
    """Its executor's conviction ends it, and so does a variation of its slot."""
    check_suspicion(state, proof)
    state.suspicions.append(proof)
