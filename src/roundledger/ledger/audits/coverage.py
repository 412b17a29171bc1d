"""The coverage rules, which make every executor subject to an audit in a sampled run."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from roundledger.ledger.audits.lifecycle import is_fully_audited, select_contribution
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Coverage


def is_coverage_due(state: LedgerState, round_: Round, time_ms: int) -> bool:
    """Return whether coverage audits should start on the sealed `round_`.

    They wait for `coverage_rounds` rounds, so that one audit covers several, unless no more come.
    A full disk opens no round until the oldest is final and archived, so a delay counts as well.
    """
    open_round = state.open_round
    last_sealed = state.head_round + (state.current_round is not open_round)
    if last_sealed - round_.round_number + 1 >= round_.audits.policy.coverage_rounds:
        return True
    is_overdue = time_ms >= state.last_deadline_ms + state.policy.round_ms
    if open_round:
        return is_overdue
    is_oldest = round_.round_number == state.final_round + 1
    if is_oldest and is_overdue:
        return True
    return last_sealed == state.last_opened_round and (
        state.is_paused
        or last_sealed == state.last_round
        or (is_oldest and len(state.rounds) >= state.policy.history_bound)
    )


def extend_coverage(state: LedgerState, contribution: Contribution) -> None:
    extend_coverages(state, (contribution,))


def extend_coverages(
    state: LedgerState, contributions: Iterable[Contribution], is_final: bool = False
) -> None:
    """It runs over whole rounds, so the properties of `Contribution` are inlined."""
    participants = state.participants
    for item in contributions:
        if not (item.audits.auditor_indexes or item.audits.is_passed_by_referee):
            continue
        # No pass of a struck contribution stands, but a varying slot counts as checked.
        if item.strike_index and item.finding is not Finding.VARYING:
            continue
        header = item.signed_header.body
        executor = participants[header.executor_index].audits
        indexes = executor.final_covered_indexes if is_final else executor.covered_indexes
        is_substituted = header.executor_index != header.slot.host_index
        if indexes[is_substituted] < item.accept_index:
            indexes[is_substituted] = item.accept_index


def is_predictable(
    state: LedgerState, contribution: Contribution, reason: AuditReason | None
) -> bool:
    """Return whether the audit may go to an auditor for its free capacity, as a colluder has.

    A host that could collude would simply not fake a predictable target. A substitute can have many
    slots in a round, and one colluder must not attract the audits of them all.
    """
    coverage = state.rounds[contribution.header.slot.round_number].audits.policy.coverage
    is_latest = reason is AuditReason.COVERAGE and coverage is Coverage.LATEST
    return is_latest and not contribution.is_substituted


def iterate_coverable(round_: Round) -> Iterator[Contribution]:
    """Yield each contribution that needs a pass of its executor's later work of the same kind.

    Substituted slots need one under every coverage rule. See journal/substitute-coverage.md.
    """
    covers_own = round_.audits.policy.coverage is Coverage.LATEST
    items = (
        round_.iterate_contributions() if covers_own else round_.list_substituted_contributions()
    )
    return (item for item in items if not item.is_reexecuted)


def iterate_uncovered(state: LedgerState, round_: Round) -> Iterator[Contribution]:
    for contribution in iterate_coverable(round_):
        executor = state.participants[contribution.signed_header.body.executor_index].audits
        if executor.covered_indexes[contribution.is_substituted] <= contribution.accept_index:
            yield contribution


def list_unaudited_surplus(round_: Round) -> list[Contribution]:
    """Return the unaudited slots of each substitute that filled more than one slot of `round_`.

    No other pass covers these, so a key has at most one unaudited substituted slot in a round.
    """
    substituted = round_.list_substituted_contributions()
    slot_counts = Counter(item.header.executor_index for item in substituted)
    return [
        item
        for item in substituted
        if slot_counts[item.header.executor_index] > 1 and not item.is_reexecuted
    ]


def is_covered(state: LedgerState, round_: Round) -> bool:
    if any(iterate_uncovered(state, round_)) or list_unaudited_surplus(round_):
        return False
    if round_.audits.policy.coverage is not Coverage.BLOCK or is_fully_audited(state, round_):
        return True

    def is_block_audited(audit_id: ContributionId | None) -> bool:
        audit = None if audit_id is None else state.audits.find_audit(audit_id)
        return audit_id is not None and not (audit and audit.is_required)

    own_work = (item for item in round_.iterate_contributions() if not item.is_substituted)
    return all(is_block_audited(item.audits.block_audit_id) for item in own_work)


def draw_number(
    state: LedgerState,
    seed: Digest,
    purpose: str,
    round_number: RoundNumber,
    index: ParticipantIndex,
) -> int:
    return int.from_bytes(hash_values(purpose, state.run_id, seed, round_number, index)[:8])


def _iterate_undrawn(round_: Round) -> Iterator[Contribution]:
    """A block has no substituted slots, which a host could compute honestly to dilute its draw."""
    for contribution in round_.iterate_contributions():
        if contribution.audits.block_audit_id is None and not contribution.is_substituted:
            yield contribution


def list_undrawn_rounds(state: LedgerState) -> list[Round]:
    """Return the sealed rounds under block coverage in which some host awaits its draw."""
    return [
        round_
        for round_ in state.rounds.values()
        if round_.is_sealed
        and round_.audits.policy.coverage is Coverage.BLOCK
        and not is_fully_audited(state, round_)
        and any(_iterate_undrawn(round_))
    ]


def draw_blocks(state: LedgerState, seed: Digest) -> None:
    """Draw one contribution for each host whose block has ended.

    Hosts' blocks end in different rounds, so the audit load is even. A sampled contribution
    does not replace the draw, or its host would know the rest of its block to be safer.
    """
    rounds = list_undrawn_rounds(state)
    blocks: defaultdict[ParticipantIndex, list[Round]] = defaultdict(list)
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
            drawn_round = block[
                draw_number(state, seed, "block", last_number, host_index) % len(block)
            ]
            select_contribution(state, drawn_round, host_index, AuditReason.COVERAGE)
            drawn_id = drawn_round.get_contribution(host_index).contribution_id
            for round_ in block:
                round_.get_contribution(host_index).audits.block_audit_id = drawn_id
