"""Which contributions are audited: the beacon's draws, the screens and the leader's additions.

No draw depends on update bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from roundledger.ledger.audits.coverage import is_coverage_due
from roundledger.ledger.audits.pending import refresh_audit
from roundledger.ledger.state import Contribution, LedgerState, RejectedCommandError, Round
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
    contribution.audits.reason = min(
        reason, contribution.audits.reason or reason, key=AUDIT_PRIORITIES.__getitem__
    )
    round_.audits.unselected_hosts.pop(host_index, None)
    refresh_audit(state, contribution)


def _draw_number(state: LedgerState, purpose: str, round_number: int, index: int) -> int:
    digest = hash_values(purpose, state.run_id, state.audits.beacon_value, round_number, index)
    return int.from_bytes(digest[:8])


def _draw_sample(state: LedgerState, round_: Round) -> None:
    """Give new work a sample of its own, then top up the round's sample to its full size."""
    contributions, sample_ppm = round_.contributions, round_.audits.policy.sample_ppm
    ranking = sorted(
        contributions, key=lambda host: _draw_number(state, "sample", round_.round_number, host)
    )
    new_hosts = [
        host for host in ranking if contributions[host].accept_index > round_.audits.draw_index
    ]
    round_.audits.beacon_value, round_.audits.draw_index = (
        state.audits.beacon_value,
        state.log_index,
    )
    round_.audits.probe_modulus = max(state.participants) + 1
    for host in new_hosts[: compute_sample_size(len(new_hosts), sample_ppm)]:
        _select_contribution(state, round_, host, AuditReason.SAMPLE)
    unsampled = [
        host for host in ranking if contributions[host].audits.reason != AuditReason.SAMPLE
    ]
    missing_count = compute_sample_size(len(ranking), sample_ppm) - len(ranking) + len(unsampled)
    for host in unsampled[: max(0, missing_count)]:
        _select_contribution(state, round_, host, AuditReason.SAMPLE)
    round_.audits.unselected_hosts = {
        host: None for host in unsampled if contributions[host].audits.reason is None
    }


def _iterate_undrawn(round_: Round) -> Iterator[Contribution]:
    """A block has no substituted slots, which a host could compute honestly to dilute its draw."""
    for contribution in round_.contributions.values():
        if contribution.audits.block_audit_id is None and not contribution.is_substituted:
            yield contribution


def list_undrawn_rounds(state: LedgerState) -> list[Round]:
    """Return the sealed rounds under block coverage in which some host awaits its draw."""
    return [
        round_
        for round_ in state.rounds.values()
        if round_.is_sealed
        and round_.audits.policy.coverage is Coverage.BLOCK
        and any(_iterate_undrawn(round_))
    ]


def _draw_blocks(state: LedgerState) -> None:
    """Draw one contribution for each host whose block has ended.

    Hosts' blocks end in different rounds, so the audit load is even. A sampled contribution
    does not replace the draw, or its host would know the rest of its block to be safer.
    """
    rounds = list_undrawn_rounds(state)
    blocks: defaultdict[int, list[Round]] = defaultdict(list)
    # After an amendment, a round can be due before an earlier one. The leader reveals until no
    # undrawn round is due, so any due round must end its hosts' blocks.
    due_hosts = set()
    for round_ in rounds:
        host_indexes = sorted(item.header.slot.host_index for item in _iterate_undrawn(round_))
        for host_index in host_indexes:
            blocks[host_index].append(round_)
        if is_coverage_due(state, round_, state.time_ms):
            due_hosts.update(host_indexes)
    for host_index, block in blocks.items():
        first, last_number = block[0], rounds[-1].round_number
        phase = state.participants[host_index].audits.rank_key - first.round_number
        end_number = first.round_number + phase % first.audits.policy.coverage_rounds
        if end_number <= last_number or host_index in due_hosts:
            drawn_round = block[_draw_number(state, "block", last_number, host_index) % len(block)]
            _select_contribution(state, drawn_round, host_index, AuditReason.COVERAGE)
            drawn_id = drawn_round.contributions[host_index].contribution_id
            for round_ in block:
                round_.contributions[host_index].audits.block_audit_id = drawn_id


def _draw_repeats(state: LedgerState) -> None:
    for audit in list(state.audits.undrawn_repeats.values()):
        contribution = state.get_audited_contribution(audit)
        slot = contribution.header.slot
        draw = _draw_number(state, "repeat", slot.round_number, slot.host_index) % MILLION
        contribution.audits.needs_repeat = (
            draw < state.rounds[slot.round_number].audits.policy.repeat_ppm
        )
        refresh_audit(state, contribution)


def reveal_beacon(state: LedgerState, value: Digest) -> None:
    if hash_beacon_value(value) != state.audits.beacon_value:
        raise RejectedCommandError(
            f"value is not at beacon position {state.audits.beacon_position + 1}"
        )
    state.audits.beacon_value = value
    state.audits.beacon_position += 1
    _draw_repeats(state)
    for round_ in state.rounds.values():
        if round_.is_sealed and not round_.is_sample_drawn:
            _draw_sample(state, round_)
    _draw_blocks(state)


def record_screens(state: LedgerState, seal_index: int, host_indexes: Sequence[int]) -> None:
    round_ = state.get_sealed_round(seal_index)
    if round_.audits.is_screened:
        raise RejectedCommandError(f"round {round_.round_number} is already screened")
    if absent_hosts := sorted(set(host_indexes) - round_.host_indexes):
        raise RejectedCommandError(f"round {round_.round_number} has no hosts {absent_hosts}")
    round_.audits.is_screened = True
    for host_index in host_indexes:
        _select_contribution(state, round_, host_index, AuditReason.SCREEN)


def select_targets(state: LedgerState, targets: Sequence[AuditTarget], reason: AuditReason) -> None:
    """Skips targets that a rollback removed after the leader had chosen them."""
    for target in targets:
        round_ = state.rounds.get(target.round_number)
        if round_ and round_.is_sample_drawn and target.host_index in round_.contributions:
            _select_contribution(state, round_, target.host_index, reason)
