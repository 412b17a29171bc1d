"""Equivocations that wait for the referee, because a plug-in's result may vary.

Two honest machines with one key then sign two headers.
See journal/equivocation-on-a-varying-slot.md.
"""

from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import (
    RecordEquivocation,
    RecordUntriedEquivocation,
    SuspectEquivocation,
)
from roundledger.protocol.evidence import EquivocationProof
from roundledger.training.built_ins import BUILT_IN_PROGRAMS
from tests.oracle.frozen.admission import Admission, judge_header
from tests.oracle.frozen.audits.probation import grant_probation
from tests.oracle.frozen.disputes import check_equivocation, has_varied, record_equivocation
from tests.oracle.frozen.state import LedgerState, RejectedCommandError
from tests.oracle.frozen.takedowns import (
    has_current_exclusions,
    has_removed_data,
    may_read_removed_data,
)

# Bounds the state while no referee runs. The leader adds only slots of non-final rounds beyond it.
MAX_SUSPICIONS_PER_EXECUTOR = 64
# Suspicions hold finality for at most this many round lengths in succession.
TRIAL_TIMEOUT_ROUND_COUNT = 16


def uses_suspicions(state: LedgerState) -> bool:
    return (
        state.rules.allows_suspicions
        and state.manifest.recipe.program.name not in BUILT_IN_PROGRAMS
    )


def _is_suspected_or_varying(state: LedgerState, proof: EquivocationProof) -> bool:
    header = proof.first.body
    return has_varied(state, header.slot) or any(
        (item.first.body.slot, item.first.body.executor_index)
        == (header.slot, header.executor_index)
        for item in state.suspicions
    )


def _is_assigned_slot(state: LedgerState, header: Header) -> bool:
    """Return whether the executor may fill this slot of a non-final round, or has filled it."""
    slot = header.slot
    round_ = state.rounds.get(slot.round_number)
    held = [item.header for item in round_.list_records(slot.host_index)] if round_ else []
    return judge_header(state, header) is Admission.ADMISSIBLE or any(
        (item.slot, item.executor_index) == (slot, header.executor_index) for item in held
    )


def _is_missed_slot(
    state: LedgerState, signed_header: SignedHeader, final_base_digest: Digest | None
) -> bool:
    """Return whether this is the executor's own slot of a recent round, and can be tried.

    Older slots would let a key hold finality with every slot on which the plug-in raises.
    """
    slot, executor_index = signed_header.body.slot, signed_header.body.executor_index
    round_, base_digest = state.rounds.get(slot.round_number), final_base_digest
    if round_ and round_.phase is not Phase.ABANDONED:
        base_digest = round_.base_digest
    return (
        (slot.host_index, slot.base_digest) == (executor_index, base_digest)
        and executor_index not in state.revocations
        and slot.round_number > state.final_round - state.policy.history_bound
        and has_current_exclusions(state, signed_header)
        and not may_read_removed_data(state, slot.round_number)
    )


def build_equivocation_command(
    state: LedgerState,
    proof: EquivocationProof,
    is_final: bool = False,
    final_base_digest: Digest | None = None,
) -> RecordEquivocation | SuspectEquivocation | None:
    """Return what the node that found `proof` logs. This is no rule of the transition.

    `is_final` says that a final round holds a header of the same slot and executor.
    `final_base_digest` is the base of the slot's round, if that is final.
    """
    header = proof.first.body
    host = state.participants.get(header.slot.host_index)
    if not uses_suspicions(state) or (host and not host.is_host):
        return RecordEquivocation(proof)
    if header.executor_index in state.convictions or _is_suspected_or_varying(state, proof):
        return None
    is_real = is_final or _is_assigned_slot(state, header)
    is_real |= _is_missed_slot(state, proof.first, final_base_digest)
    if state.rules.grants_probation and (not is_real or has_removed_data(state, header.slot)):
        return RecordUntriedEquivocation(proof)
    # Any other slot has no effect here, and without probation a conviction could ban honest clones.
    return SuspectEquivocation(proof) if is_real else None


def exceeds_suspicion_limit(
    state: LedgerState, command: RecordEquivocation | SuspectEquivocation
) -> bool:
    """Return whether `command` must wait until the referee has tried another slot of its key."""
    index = command.proof.first.body.executor_index
    count = sum(item.first.body.executor_index == index for item in state.suspicions)
    return isinstance(command, SuspectEquivocation) and count >= MAX_SUSPICIONS_PER_EXECUTOR


def _check_untried_pair(state: LedgerState, proof: EquivocationProof) -> None:
    """Its result may vary, so it exhausts no pending probation."""
    check_equivocation(state, proof)
    if (index := proof.first.body.executor_index) in state.convictions:
        raise RejectedCommandError(f"participant {index} is convicted")


def check_suspicion(state: LedgerState, proof: EquivocationProof) -> None:
    _check_untried_pair(state, proof)
    if not state.rules.allows_suspicions:
        raise RejectedCommandError("a suspicion needs revision 1")
    if _is_suspected_or_varying(state, proof):
        raise RejectedCommandError("the referee is trying the slot, or has found that it varies")


def record_suspicion(state: LedgerState, proof: EquivocationProof) -> None:
    """Its executor's conviction ends it, and so does a variation of its slot."""
    check_suspicion(state, proof)
    if not state.suspicions:
        state.audits.suspicion_start_ms = state.time_ms
    state.suspicions.append(proof)


def build_untried_command(state: LedgerState, proof: EquivocationProof) -> RecordEquivocation:
    """Return the conviction for a suspected pair without a trial."""
    return (RecordUntriedEquivocation if state.rules.grants_probation else RecordEquivocation)(
        proof
    )


def find_overdue_suspicion(state: LedgerState, time_ms: int) -> RecordUntriedEquivocation | None:
    """Return what the leader logs when no referee has ended the suspicions in time."""
    timeout_ms = TRIAL_TIMEOUT_ROUND_COUNT * state.policy.round_ms
    is_overdue = state.suspicions and time_ms >= state.audits.suspicion_start_ms + timeout_ms
    if is_overdue and state.rules.grants_probation:
        return RecordUntriedEquivocation(state.suspicions[0])
    return None


def record_untried_equivocation(state: LedgerState, proof: EquivocationProof) -> None:
    """The result may vary, so the key is treated as after a false header."""
    if not state.rules.grants_probation:
        raise RejectedCommandError("an untried equivocation needs revision 2")
    _check_untried_pair(state, proof)
    record_equivocation(state, proof)
    grant_probation(state, proof.first.body.executor_index)
