"""Which contributions are audited: the beacon's draws, the screens and the leader's additions.

No draw depends on update bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from collections import defaultdict
from collections.abc import Sequence

from roundledger.ledger.audits import refresh_audit
from roundledger.ledger.conditions import is_coverage_due
from roundledger.ledger.state import LedgerState, RejectedCommandError, Round
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import hash_beacon_value
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.entries import AuditTarget
from roundledger.protocol.manifest import MILLION, Coverage

AUDIT_PRIORITIES = {reason: priority for priority, reason in enumerate(AuditReason)}


def compute_sample_size(contribution_count: int, sample_ppm: int) -> int:
    return min(contribution_count, max(1, -(-contribution_count * sample_ppm // MILLION)))


def _select_contribution(
    state: LedgerState, round_: Round, host_index: int, reason: AuditReason
) -> None:
    contribution = round_.contributions[host_index]
    contribution.audit_reason = min(
        reason, contribution.audit_reason or reason, key=AUDIT_PRIORITIES.__getitem__
    )
    round_.unselected_hosts.pop(host_index, None)
    refresh_audit(state, contribution)


def _draw_number(state: LedgerState, purpose: str, round_number: int, index: int) -> int:
    digest = hash_values(purpose, state.run_id, state.beacon_value, round_number, index)
    return int.from_bytes(digest[:8])


def _draw_sample(state: LedgerState, round_: Round) -> None:
    """Give new work a sample of its own, then top up the round's sample to its full size."""
    contributions, sample_ppm = round_.contributions, round_.audit_policy.sample_ppm
    ranking = sorted(
        contributions, key=lambda host: _draw_number(state, "sample", round_.round_number, host)
    )
    new_hosts = [host for host in ranking if contributions[host].accept_index > round_.draw_index]
    round_.beacon_value, round_.draw_index = state.beacon_value, state.log_index
    for host in new_hosts[: compute_sample_size(len(new_hosts), sample_ppm)]:
        _select_contribution(state, round_, host, AuditReason.SAMPLE)
    unsampled = [host for host in ranking if contributions[host].audit_reason != AuditReason.SAMPLE]
    missing_count = compute_sample_size(len(ranking), sample_ppm) - len(ranking) + len(unsampled)
    for host in unsampled[: max(0, missing_count)]:
        _select_contribution(state, round_, host, AuditReason.SAMPLE)
    round_.unselected_hosts = {
        host: None for host in unsampled if contributions[host].audit_reason is None
    }


def find_due_block(state: LedgerState, time_ms: int) -> list[Round]:
    """Return the rounds that a reveal at `time_ms` would draw block coverage for."""
    block = [
        round_
        for round_ in state.rounds.values()
        if round_.is_sealed
        and round_.audit_policy.coverage is Coverage.BLOCK
        and round_.block_end is None
    ]
    return block if block and is_coverage_due(state, block[0], time_ms) else []


def _draw_block(state: LedgerState, block: Sequence[Round]) -> None:
    """Draw one contribution per executor. A sampled one is a uniform draw already."""
    slots: defaultdict[int, list[tuple[Round, int]]] = defaultdict(list)
    sampled_executors = set()
    for round_ in block:
        round_.block_end = block[-1].round_number
        for host_index, contribution in sorted(round_.contributions.items()):
            slots[contribution.header.executor_index].append((round_, host_index))
            if contribution.audit_reason is AuditReason.SAMPLE:
                sampled_executors.add(contribution.header.executor_index)
    for executor_index, candidates in slots.items():
        if executor_index not in sampled_executors:
            draw = _draw_number(state, "block", block[-1].round_number, executor_index)
            _select_contribution(state, *candidates[draw % len(candidates)], AuditReason.COVERAGE)


def _draw_repeats(state: LedgerState) -> None:
    for audit in list(state.undrawn_repeats.values()):
        contribution = state.get_audited_contribution(audit)
        slot = contribution.header.slot
        draw = _draw_number(state, "repeat", slot.round_number, slot.host_index) % MILLION
        contribution.needs_repeat = draw < state.rounds[slot.round_number].audit_policy.repeat_ppm
        refresh_audit(state, contribution)


def reveal_beacon(state: LedgerState, value: Digest) -> None:
    if hash_beacon_value(value) != state.beacon_value:
        raise RejectedCommandError(f"value is not at beacon position {state.beacon_position + 1}")
    state.beacon_value = value
    state.beacon_position += 1
    _draw_repeats(state)
    for round_ in state.rounds.values():
        if round_.is_sealed and not round_.is_sample_drawn:
            _draw_sample(state, round_)
    _draw_block(state, find_due_block(state, state.time_ms))


def record_screens(state: LedgerState, seal_index: int, host_indexes: Sequence[int]) -> None:
    round_ = state.get_sealed_round(seal_index)
    if round_.is_screened:
        raise RejectedCommandError(f"round {round_.round_number} is already screened")
    if absent_hosts := sorted(set(host_indexes) - round_.host_indexes):
        raise RejectedCommandError(f"round {round_.round_number} has no hosts {absent_hosts}")
    round_.is_screened = True
    for host_index in host_indexes:
        _select_contribution(state, round_, host_index, AuditReason.SCREEN)


def select_targets(state: LedgerState, targets: Sequence[AuditTarget], reason: AuditReason) -> None:
    """Skips targets that a rollback removed after the leader had chosen them."""
    for target in targets:
        round_ = state.rounds.get(target.round_number)
        if round_ and round_.is_sample_drawn and target.host_index in round_.contributions:
            _select_contribution(state, round_, target.host_index, reason)
