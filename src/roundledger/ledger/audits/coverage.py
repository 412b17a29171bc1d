"""The coverage rules, which make every executor subject to an audit in a sampled run."""

from collections import defaultdict

import numpy as np

from roundledger.ledger.audits.lifecycle import is_fully_audited, select_contribution
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    FindingCode,
    Integers,
    Mask,
    ReasonCode,
    Records,
    RowSet,
)
from roundledger.ledger.table.operations import get_round
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import list_contributions
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.identifiers import (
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


@rule
def extend_coverage(table: Arrays, row: int, is_final: bool) -> None:
    contribution = table.contributions[row]
    if not (contribution.pass_count or contribution.is_passed_by_referee):
        return
    # No pass of a struck contribution stands, but a varying slot counts as checked.
    if contribution.strike_index and contribution.finding != FindingCode.VARYING:
        return
    executor = table.participants[contribution.executor]
    kind, accept_index = int(contribution.executor != contribution.host), contribution.accept_index
    if is_final:
        executor.final_covered_indexes[kind] = max(
            executor.final_covered_indexes[kind], accept_index
        )
    else:
        executor.covered_indexes[kind] = max(executor.covered_indexes[kind], accept_index)


@kernel
def extend_coverages(table: Arrays, rows: Integers, is_final: bool) -> None:
    for row in rows:
        extend_coverage(table, row, is_final)


@kernel
def is_predictable(table: Arrays, row: int, reason: int) -> bool:
    """Return whether the audit may go to an auditor for its free capacity, as a colluder has.

    A host that could collude would simply not fake a predictable target. A substitute can have many
    slots in a round, and one colluder must not attract the audits of them all.
    """
    contribution = table.contributions[row]
    is_latest = reason == ReasonCode.COVERAGE and get_round(table, row).covers_own_slots
    return bool(is_latest and contribution.executor == contribution.host)


def select_reexecuted(contributions: Records) -> Mask:
    return np.asarray((contributions["pass_count"] != 0) | contributions["is_passed_by_referee"])


def get_coverage_keys(contributions: Records) -> tuple[Records, Records]:
    """Return indexes into `covered_indexes`. A pass covers the earlier work with the same key."""
    executors = contributions["executor"]
    return executors, (executors != contributions["host"]).view(np.int8)


def list_coverable(round_: Round) -> Integers:
    """Return the rows that need a pass of their executor's later work of the same kind.

    Substituted slots need one under every coverage rule. See journal/substitute-coverage.md.
    """
    covers_own = round_.audits.policy.coverage is Coverage.LATEST
    rows = round_.list_rows() if covers_own else round_.list_substituted_rows()
    return rows[~select_reexecuted(round_.table.contributions.take(rows))]


def select_uncovered(table: Table, rows: Integers, covered_indexes: Integers) -> Integers:
    items = table.contributions.take(rows)
    return rows[covered_indexes[get_coverage_keys(items)] <= items["accept_index"]]


def list_uncovered(state: LedgerState, round_: Round) -> Integers:
    covered_indexes = state.table.participants["covered_indexes"]
    return select_uncovered(state.table, list_coverable(round_), covered_indexes)


def list_unaudited_surplus(round_: Round) -> list[Contribution]:
    """Return the unaudited slots of each substitute that filled more than one slot of `round_`.

    No other pass covers these, so a key has at most one unaudited substituted slot in a round.
    """
    if not round_.substitutions:
        return []
    items = round_.table.contributions.take(rows := round_.list_substituted_rows())
    _, groups, slot_counts = np.unique(items["executor"], return_inverse=True, return_counts=True)
    is_surplus = (slot_counts[groups] > 1) & ~select_reexecuted(items)
    return list_contributions(round_.audits.rows, rows[is_surplus])


def is_covered(state: LedgerState, round_: Round) -> bool:
    if len(list_uncovered(state, round_)) or list_unaudited_surplus(round_):
        return False
    if round_.audits.policy.coverage is not Coverage.BLOCK or is_fully_audited(state, round_):
        return True
    table, items = state.table, state.table.contributions.take(round_.list_rows())
    audit_ids = items["block_audit_id"][items["executor"] == items["host"]]
    required_ids = table.list_members(RowSet.REQUIRED) + table.first_id
    return not ((audit_ids == MISSING) | np.isin(audit_ids, required_ids)).any()


def draw_number(
    state: LedgerState,
    seed: Digest,
    purpose: str,
    round_number: RoundNumber,
    index: ParticipantIndex,
) -> int:
    return int.from_bytes(hash_values(purpose, state.run_id, seed, round_number, index)[:8])


def _list_undrawn_hosts(round_: Round) -> Records:
    """A block has no substituted slots, which a host could compute honestly to dilute its draw."""
    items = round_.table.contributions.take(round_.list_rows())
    is_undrawn = (items["block_audit_id"] == MISSING) & (items["executor"] == items["host"])
    return np.compress(is_undrawn, items["host"])


def list_undrawn_rounds(state: LedgerState) -> list[Round]:
    """Return the sealed rounds under block coverage in which some host awaits its draw."""
    return [
        round_
        for round_ in state.rounds.values()
        if round_.is_sealed
        and round_.audits.policy.coverage is Coverage.BLOCK
        and not is_fully_audited(state, round_)
        and len(_list_undrawn_hosts(round_))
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
        host_indexes = sorted(state.table.list_indexes(_list_undrawn_hosts(round_)))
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
