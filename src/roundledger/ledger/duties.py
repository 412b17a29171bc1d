"""What the state asks of hosts and of the parties to a dispute."""

from roundledger.ledger.admission import is_eligible
from roundledger.ledger.state import Dispute, LedgerState, Round
from roundledger.protocol.api.participation import DisputeTask
from roundledger.protocol.replies import Assignment

# In substitute timeouts, the time to re-derive a round: one for hosts and one for substitutes.
REDERIVATION_TIMEOUT_COUNT = 2


def build_assignment(state: LedgerState, time_ms: int) -> Assignment | None:
    round_, parent = state.open_round, state.head_commit
    if round_ is None:
        return None
    return Assignment(
        round_number=round_.round_number,
        open_index=round_.open_index,
        base_digest=round_.base_digest,
        stripe_weights=round_.stripe_weights[round_.base_digest],
        parent_digest=parent.base_digest if parent else None,
        stripe_deltas=tuple(result.delta for result in parent.results) if parent else (),
        remaining_ms=None if round_.has_roster else max(0, round_.deadline_ms - time_ms),
    )


def list_open_slots(state: LedgerState, participant_index: int) -> tuple[int, ...]:
    """Return the hosts whose unfilled slots the participant may fill, its own first."""
    round_ = state.open_round
    if round_ is None:
        return ()
    substituted_hosts = [
        host_index
        for host_index, substitution in round_.substitutions.items()
        if participant_index in substitution.executor_indexes
    ]
    return tuple(
        host_index
        for host_index in (participant_index, *substituted_hosts)
        if host_index not in round_.contributions
        and is_eligible(state, round_, host_index, participant_index)
    )


def list_dispute_tasks(state: LedgerState, participant_index: int) -> tuple[DisputeTask, ...]:
    """Return one task per disputed header to which the participant is a party."""
    tasks = {
        dispute.header: DisputeTask(dispute.challenge.body.header, dispute.stripe_weights)
        for dispute in state.disputes
        if participant_index
        in (dispute.header.executor_index, dispute.challenge.body.challenger_index)
    }
    return tuple(tasks.values())


def find_round_to_complete(state: LedgerState, dispute: Dispute) -> Round | None:
    """Return the open round if convicting the executor of `dispute` costs less after its seal.

    An unsealed round reopens at full length, so it loses the time for which it has been open. A
    sealed one is only re-derived. See journal/goodput.md.
    """
    round_, oldest = state.open_round, state.oldest_round
    if round_ is None or oldest is None or round_.has_roster:
        return None
    # The verdict can convict auditors too, or add an advisory, so nothing may finalize before it.
    if dispute.is_final or not dispute.holds_round(oldest):
        return None
    rederivation_ms = REDERIVATION_TIMEOUT_COUNT * state.policy.substitute_timeout_ms
    is_cheaper = round_.opened_ms + rederivation_ms < min(state.time_ms, round_.deadline_ms)
    return round_ if is_cheaper else None
