"""The digests by which a logged draw names the facts from which the leader computed it.

The transition skips a draw whose facts are not its own: stale ones, or damaged ones.
"""

from collections.abc import Sequence
from itertools import repeat
from typing import Any

import numpy as np
from msgspec import Raw, msgpack

from roundledger.ledger.audits.lifecycle import is_counted_assignment
from roundledger.ledger.state import Contribution, LedgerState, RejectedCommandError, Round
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.hashing import INITIAL_CRC, add_integer_crc, start_array_crc
from roundledger.ledger.table.layout import Arrays, Integers, RowSet, Status
from roundledger.ledger.table.storage import Table
from roundledger.protocol.digests import Digest, hash_bytes
from roundledger.protocol.draws import Draw, DrawAudits, DrawKind
from roundledger.protocol.identifiers import ParticipantIndex


@rule
def compute_input_checksum(table: Arrays, row: int) -> int:
    """Return the CRC-32 of an array of every fact about the contribution that its draws use."""
    contribution, participants = table.contributions[row], table.participants
    assignments = table.assignments[contribution.start : contribution.stop]
    values: tuple[Any, ...] = (
        contribution.round_number,
        participants[contribution.host].participant_index,
        participants[contribution.executor].participant_index,
        np.int64(contribution.header_count),
        np.int64(contribution.attempt),
    )
    length = len(values) + contribution.pass_count + (contribution.replacement_count != 0)
    for item in assignments:
        length += item.status == Status.CHALLENGED or is_counted_assignment(item)
    crc = start_array_crc(length)
    for value in values:
        crc = add_integer_crc(crc, value)
    for status in Status.COUNTED, Status.CHALLENGED:
        for item in assignments:
            if item.status == status:
                crc = add_integer_crc(crc, participants[item.auditor].participant_index)
    if contribution.replacement_count:
        crc = add_integer_crc(crc, -contribution.replacement_count)
    for item in assignments:
        if is_counted_assignment(item):
            crc = add_integer_crc(crc, participants[item.auditor].participant_index)
    return crc ^ INITIAL_CRC


@kernel
def _fill_checksums(table: Arrays, rows: Integers, checksums: Integers) -> None:
    for offset, row in enumerate(rows):
        checksums[offset] = compute_input_checksum(table, row)


def compute_input_checksums(table: Table, rows: Integers) -> Integers:
    checksums = np.zeros(len(rows), np.int64)
    _fill_checksums(table.arrays, rows, checksums)
    return checksums


def build_draws(
    table: Table,
    rows: Integers,
    kinds: Sequence[DrawKind],
    auditor_indexes: Sequence[tuple[ParticipantIndex, ...]],
) -> list[Draw]:
    items = table.contributions.take(rows)
    targets = (
        items["round_number"].tolist(),
        table.list_indexes(items["host"]),
        table.list_ids(rows),
    )
    checksums = compute_input_checksums(table, rows).tolist()
    return list(map(Draw, *targets, items["attempt"].tolist(), kinds, auditor_indexes, checksums))


def build_draw(
    state: LedgerState,
    contribution: Contribution,
    kind: DrawKind,
    *auditor_indexes: ParticipantIndex,
) -> Draw:
    return build_draws(state.table, contribution.row_array, [kind], [auditor_indexes])[0]


def _describe_drawable(round_: Round) -> list[object]:
    """A sealed round without a sample draws one of all its contributions."""
    needs_draw = round_.is_sealed and not round_.audits.is_sample_drawn
    if not (needs_draw or round_.audits.count_members(RowSet.UNDRAWN_SAMPLE)):
        return []
    rows = round_.list_rows() if needs_draw else round_.audits.list_members(RowSet.UNDRAWN_SAMPLE)
    table, items = round_.table, round_.table.contributions.take(rows)
    hosts = table.list_indexes(items["host"])
    slots = zip(items["round_number"].tolist(), repeat(round_.base_digest), hosts)
    return list(zip(table.list_ids(rows), slots, items["header_count"].tolist(), strict=True))


def _encode_pool(state: LedgerState) -> list[Raw]:
    """These inputs change only with the pool's version."""
    audits, pool = state.audits, state.audits.pool
    rounds = (item for item in state.rounds.values() if item.round_number > audits.revealed_round)
    terms = [(round_.audits.policy, round_.audits.allocation) for round_ in rounds]
    inputs: list[object] = [pool.ready, pool.weights, pool.fleet_size, terms]
    if pool.repeat_weights:
        inputs.append(pool.repeat_weights)
    return [Raw(msgpack.encode(item)) for item in inputs]


def _hash_inputs(state: LedgerState, encoded_pool: list[Raw]) -> Digest:
    audits, rounds = state.audits, state.rounds.values()
    undrawn = [item for round_ in rounds for item in _describe_drawable(round_)]
    values = [state.run_id, audits.beacon_position, audits.block_draw_count, undrawn, *encoded_pool]
    # `undrawn` does not tell these from a sealed round's other hosts.
    if state.rules.hashes_undrawn_hosts:
        values.append([dict.fromkeys(i.audits.list_hosts(RowSet.UNDRAWN_SAMPLE)) for i in rounds])
    if audits.derivation:
        values.append(audits.derivation)
    return hash_bytes("draw-inputs", msgpack.encode(values))


def hash_draw_inputs(state: LedgerState) -> Digest:
    """Hash the inputs of draws that only the leader's own entries or a new version change.

    This uses no cache, because the leader must hash the memory from which it has drawn.
    """
    return _hash_inputs(state, _encode_pool(state))


def check_draw_inputs(state: LedgerState, command: DrawAudits) -> None:
    if command.pool_version != (version := state.audits.pool.version):
        raise RejectedCommandError(
            f"pool_version={command.pool_version} is not the current {version}"
        )
    table = state.table
    if table.encoded_pool[0] != version:
        table.encoded_pool = version, _encode_pool(state)
    if command.input_digest != _hash_inputs(state, table.encoded_pool[1]):
        raise RejectedCommandError("input_digest does not match the state")
