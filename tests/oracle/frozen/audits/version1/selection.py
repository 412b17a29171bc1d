"""Which contributions are audited: the beacon's draws, the screens and the leader's additions.

No draw depends on update bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from collections.abc import Sequence

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.entries import AuditTarget
from roundledger.protocol.manifest import MILLION
from tests.oracle.frozen.audits.coverage import draw_blocks, draw_number
from tests.oracle.frozen.audits.lifecycle import refresh_audit, select_contribution
from tests.oracle.frozen.state import LedgerState, Round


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
    new_hosts = [
        host
        for host in ranking
        if round_.get_contribution(host).accept_index > round_.audits.draw_index
    ]
    round_.audits.beacon_value, round_.audits.draw_index = (
        state.audits.beacon_value,
        state.log_index,
    )
    round_.audits.is_sample_drawn = True
    round_.audits.probe_modulus = max(state.participants) + 1
    for host in new_hosts[: compute_sample_size(len(new_hosts), sample_ppm)]:
        select_contribution(state, round_, host, AuditReason.SAMPLE)
    unsampled = [
        host
        for host in ranking
        if round_.get_contribution(host).audits.reason != AuditReason.SAMPLE
    ]
    missing_count = compute_sample_size(len(ranking), sample_ppm) - len(ranking) + len(unsampled)
    for host in unsampled[: max(0, missing_count)]:
        select_contribution(state, round_, host, AuditReason.SAMPLE)
    round_.audits.unselected_hosts = {
        host: None for host in unsampled if round_.get_contribution(host).audits.reason is None
    }


def _draw_repeats(state: LedgerState) -> None:
    for audit in list(state.audits.undrawn_repeats.values()):
        contribution = state.get_audited_contribution(audit)
        slot = contribution.header.slot
        draw = (
            draw_number(
                state, state.audits.beacon_value, "repeat", slot.round_number, slot.host_index
            )
            % MILLION
        )
        contribution.audits.needs_repeat = (
            draw < state.rounds[slot.round_number].audits.policy.repeat_ppm
        )
        refresh_audit(state, contribution)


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
