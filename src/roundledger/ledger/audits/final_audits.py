"""Audits of a convicted key's final contributions, newest first. They hold no round.

The state has dropped those contributions, so the leader names them in batches. Each reveal draws
their auditors from the value that it makes public. See journal/final-audits.md.
"""

from collections.abc import Iterator

from roundledger.ledger.audits.pardons import is_round_pardoned
from roundledger.ledger.audits.pool import (
    is_pool_depleted,
)
from roundledger.ledger.audits.shares import compute_share_ends
from roundledger.ledger.audits.state import FinalAudit, FinalRange
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.ledger.table.layout import Integers, Records
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import hash_values
from roundledger.protocol.final_audits import FinalAuditBatch, FinalAuditTarget
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.merkle import compute_merkle_root

# No batch is added to this many, which bounds the state.
MAX_PENDING_FINAL_AUDITS = 64
# In round lengths. An auditor that has no idle time, or is silent, then loses the audit.
REDRAW_ROUND_COUNT = 8
# A draw tries this many weighted choices before it lists all candidates.
_MAX_TRIAL_COUNT = 8


def record_final_work(state: LedgerState, round_number: RoundNumber, items: Records) -> None:
    """Call with the contributions of a round that becomes final."""
    participants = state.table.participants
    executors = items["executor"][~items["is_passed_by_referee"]]
    first_rounds = participants["first_final_round"]
    first_rounds[executors[first_rounds[executors] == 0]] = round_number
    participants["last_final_round"][executors] = round_number


def queue_convicted_work(state: LedgerState) -> None:
    """Call after each conviction. Whatever the offence, the key may have finalized fakes."""
    for index in state.convictions if state.rules.audits_final_work else ():
        facts = state.participants[index].audits
        if facts.first_final_round:
            bounds = facts.first_final_round, facts.last_final_round
            state.audits.final_ranges.append(FinalRange(index, *bounds))
            facts.first_final_round = facts.last_final_round = RoundNumber(0)


def withdraw_final_audits(state: LedgerState) -> None:
    """Call after each conviction. A pardon before the next reveal would return the key's audits."""
    for audit in state.audits.final_audits.values() if state.rules.repeats_final_audits else ():
        if audit.auditor_index in state.convictions:
            audit.auditor_index = None


def _find_range(state: LedgerState, batch: FinalAuditBatch) -> FinalRange:
    for item in state.audits.final_ranges:
        is_same = (item.executor_index, item.last_round) == (batch.executor_index, batch.last_round)
        if is_same and item.first_round <= batch.first_round <= item.last_round:
            return item
    raise RejectedCommandError(
        f"executor {batch.executor_index} has no queued range of rounds {batch.first_round} "
        f"to {batch.last_round}"
    )


def _check_target(state: LedgerState, batch: FinalAuditBatch, target: FinalAuditTarget) -> None:
    header = target.header.body
    if not (
        header.executor_index == batch.executor_index
        and batch.first_round <= header.slot.round_number <= batch.last_round
        and compute_merkle_root(target.stripe_weights) == header.slot.base_digest
        and all(i in state.participants for i in (header.slot.host_index, *target.passer_indexes))
    ):
        raise RejectedCommandError(f"the target of {header.slot} does not match its batch")


def is_slot_settled(state: LedgerState, slot: Slot) -> bool:
    """Return whether the referee has re-executed the final `slot`, or nobody can any more."""
    return (
        slot.host_index in state.audits.rechecked_hosts.get(slot.round_number, ())
        or any(item.slot == slot for item in state.advisories)
        or any(item.slot == slot for item in state.variations)
        or has_removed_data(state, slot)
    )


def request_final_audits(state: LedgerState, batch: FinalAuditBatch) -> None:
    audits, final_range = state.audits, _find_range(state, batch)
    if len(audits.final_audits) >= MAX_PENDING_FINAL_AUDITS:
        raise RejectedCommandError(f"{len(audits.final_audits)} final audits are pending")
    for target in batch.targets:
        _check_target(state, batch, target)
    final_range.last_round = RoundNumber(batch.first_round - 1)
    if final_range.last_round < final_range.first_round:
        audits.final_ranges.remove(final_range)
    for target in batch.targets:
        if not is_slot_settled(state, target.header.body.slot):
            audits.final_audits[hash_header(state.run_id, target.header.body)] = FinalAudit(target)


def discard_settled_audits(state: LedgerState) -> None:
    """Call after a verdict, a variation and a removal of data."""
    state.audits.final_audits = {
        key: audit
        for key, audit in state.audits.final_audits.items()
        if not is_slot_settled(state, audit.target.header.body.slot)
    }


def has_final_audit(state: LedgerState, header: Header) -> bool:
    return any(item.target.header.body == header for item in state.audits.final_audits.values())


def find_final_audit(state: LedgerState, audit_pass: AuditPass) -> FinalAudit | None:
    """Return the audit that `audit_pass` answers. Its `contribution_id` is not read."""
    audit, index = state.audits.final_audits.get(audit_pass.header_digest), audit_pass.auditor_index
    is_answered = audit and audit.auditor_index == index and index in state.active_auditors
    return audit if is_answered else None


def record_final_pass(state: LedgerState, audit_pass: AuditPass) -> None:
    """After the first pass, the next reveal draws a second auditor."""
    if not (audit := find_final_audit(state, audit_pass)):
        return
    round_number = audit.target.header.body.slot.round_number
    is_second = any(
        index in state.active_auditors and not is_round_pardoned(state, index, round_number)
        for index in audit.passer_indexes
    )
    if is_second or not state.rules.repeats_final_audits:
        del state.audits.final_audits[audit_pass.header_digest]
    else:
        audit.passer_indexes += (audit_pass.auditor_index,)
        audit.auditor_index = None


def list_final_passers(state: LedgerState, header: Header) -> list[ParticipantIndex]:
    audits = (i for i in state.audits.final_audits.values() if i.target.header.body == header)
    return [index for audit in audits for index in audit.passer_indexes]


def _draw_auditor(
    state: LedgerState, ready: list[ParticipantIndex], share_ends: Integers, audit: FinalAudit
) -> ParticipantIndex | None:
    header, participants = audit.target.header.body, state.participants
    slot = header.slot
    passer_indexes = audit.target.passer_indexes + audit.passer_indexes
    party_indexes = (slot.host_index, header.executor_index, *passer_indexes)
    party_keys = [participants[index].audits.invite_key for index in party_indexes]

    def is_candidate(index: ParticipantIndex) -> bool:
        return (
            index != audit.auditor_index
            and participants[index].audits.invite_key not in party_keys
            # Replicas would refuse its challenge.
            and not is_round_pardoned(state, index, slot.round_number)
        )

    def compute_point(trial: int) -> int:
        values = state.audits.beacon_value, slot.round_number, slot.host_index, trial
        return int.from_bytes(hash_values("final-auditor", state.run_id, *values)[:8])

    for trial in range(_MAX_TRIAL_COUNT):
        point = compute_point(trial) % int(share_ends[-1])
        if is_candidate(index := ready[share_ends.searchsorted(point, "right") - 1]):
            return index
    candidates = list(filter(is_candidate, ready))
    return candidates[compute_point(_MAX_TRIAL_COUNT) % len(candidates)] if candidates else None


def draw_final_auditors(state: LedgerState) -> None:
    """Call after each reveal. No key could adapt its presence to the value."""
    pool, start_ms = state.audits.pool, state.time_ms - REDRAW_ROUND_COUNT * state.policy.round_ms
    due = [
        audit
        for audit in state.audits.final_audits.values()
        if audit.auditor_index not in pool.ready or audit.drawn_ms <= start_ms
    ]
    if due and not is_pool_depleted(pool):
        share_ends = compute_share_ends(pool, ready := sorted(pool.ready))
        for audit in due:
            audit.auditor_index = _draw_auditor(state, ready, share_ends, audit)
            audit.drawn_ms, audit.needs_referee = state.time_ms, audit.auditor_index is None


def iterate_referee_targets(state: LedgerState) -> Iterator[FinalAuditTarget]:
    """Without a non-final round no value is revealed, and the auditors of an ended run leave."""
    is_idle = not state.rounds or not state.active_auditors
    return (i.target for i in state.audits.final_audits.values() if i.needs_referee or is_idle)
