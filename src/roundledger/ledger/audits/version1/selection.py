"""Which contributions are audited: the beacon's draws, the screens and the leader's additions.

No draw depends on update bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from collections.abc import Sequence

from roundledger.ledger.audits.coverage import draw_blocks, draw_number
from roundledger.ledger.audits.lifecycle import (
    refresh_contribution,
    select_contribution,
    select_contributions,
)
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import ReasonCode, RowSet
from roundledger.ledger.table.operations import set_memberships
from roundledger.ledger.table.views import get_contribution
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.entries import AuditTarget
from roundledger.protocol.manifest import MILLION


def compute_sample_size(contribution_count: int, sample_ppm: int) -> int:
    return min(contribution_count, max(1, -(-contribution_count * sample_ppm // MILLION)))


def _draw_sample(state: LedgerState, round_: Round) -> None:
    """Give new work a sample of its own, then top up the round's sample to its full size."""
    hosts, sample_ppm = round_.get_filled_hosts(), round_.audits.policy.sample_ppm
    ranking = sorted(
        hosts,
        key=lambda host: draw_number(
            state, state.audits.beacon_value, "sample", round_.round_number, host
        ),
    )
    table, audits = state.table, round_.audits
    rows = table.convert_ids([round_.filled_slots[host] for host in ranking])
    new_rows = rows[table.contributions["accept_index"][rows] > audits.draw_index]
    audits.beacon_value, audits.draw_index = state.audits.beacon_value, state.log_index
    audits.is_sample_drawn, audits.probe_modulus = True, max(state.participants) + 1
    sample = new_rows[: compute_sample_size(len(new_rows), sample_ppm)]
    select_contributions(state, sample, AuditReason.SAMPLE)
    reasons = table.contributions["reason"]
    unsampled = rows[reasons[rows] != ReasonCode.SAMPLE.value]
    missing_count = compute_sample_size(len(rows), sample_ppm) - len(rows) + len(unsampled)
    select_contributions(state, unsampled[: max(0, missing_count)], AuditReason.SAMPLE)
    unselected = unsampled[reasons[unsampled] == ReasonCode.NONE.value]
    set_memberships(table.arrays, RowSet.UNSELECTED.value, unselected, True)


def _draw_repeats(state: LedgerState) -> None:
    for row in state.table.list_members(RowSet.UNDRAWN_REPEAT):
        contribution = get_contribution(state.table, row)
        slot = contribution.round_number, contribution.host_index
        number = draw_number(state, state.audits.beacon_value, "repeat", *slot)
        repeat_ppm = state.rounds[contribution.round_number].audits.policy.repeat_ppm
        contribution.audits.needs_repeat = number % MILLION < repeat_ppm
        refresh_contribution(state, contribution)


def draw_audits(state: LedgerState) -> None:
    """Call after each reveal."""
    _draw_repeats(state)
    for round_ in state.rounds.values():
        if round_.is_sealed and not round_.audits.is_sample_drawn:
            _draw_sample(state, round_)
    draw_blocks(state, state.audits.beacon_value)


def select_targets(state: LedgerState, targets: Sequence[AuditTarget], reason: AuditReason) -> None:
    """Skips targets that a rollback removed after the leader had chosen them."""
    for target in targets:
        round_ = state.rounds.get(target.round_number)
        if round_ and round_.audits.is_sample_drawn and round_.has_contribution(target.host_index):
            select_contribution(state, round_, target.host_index, reason)
