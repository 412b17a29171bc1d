"""The draws of a version 2 ledger, as functions of the state and of each round's secret.

The leader computes them to log their results, and replay to check those. No draw depends on update
bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from roundledger.ledger.audits.allocation import count_positions
from roundledger.ledger.audits.draw_inputs import build_draws
from roundledger.ledger.audits.eligibility import is_candidate
from roundledger.ledger.audits.pool import (
    compute_cap_size,
    is_pool_depleted,
)
from roundledger.ledger.audits.shares import TOTAL_SHARE, compute_share_ends
from roundledger.ledger.audits.state import Allocation
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.hashing import Message, create_message, hash_integers
from roundledger.ledger.table.layout import MISSING, Arrays, Integers, KindCode, Mask, Status
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import KINDS
from roundledger.protocol.digests import Digest, create_hasher, hash_values
from roundledger.protocol.draws import Draw
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.manifest import MILLION

# A weighted draw tries this many times for a candidate before it lists all candidates.
MAX_TRIAL_COUNT = 8
# Each barred position is a second chance for the remaining keys. An allocation is therefore unused
# while over 1 / this of it belongs to absent keys, or the fleet has outgrown its cap by as much.
ALLOCATION_TOLERANCE_DIVISOR = 8
_KEY_BYTES = 8

Numbers = NDArray[np.uint64]
# The members of a tuple that a rule iterates over need one type.
_widen: Any = np.int64


@rule
def _get_slot_keys(table: Arrays, row: int) -> tuple[int, int, int]:
    """A secret number depends on the slot of a contribution, not on its content."""
    item = table.contributions[row]
    host_index = table.participants[item.host].participant_index
    return item.round_number, host_index, _widen(item.header_count)


@kernel
def _fill_numbers(
    table: Arrays, rows: Integers, message: Message, names_first_passer: bool, numbers: Numbers
) -> None:
    for offset, row in enumerate(rows):
        contribution, keys = table.contributions[row], _get_slot_keys(table, row)
        if not names_first_passer:
            numbers[offset] = hash_integers(message, keys)
            continue
        for item in table.assignments[contribution.start : contribution.stop]:
            if item.status == Status.COUNTED:
                index = table.participants[item.auditor].participant_index
                numbers[offset] = hash_integers(message, (*keys, index))
                break


@rule
def _is_available(table: Arrays, row: int, auditor: int, drawn: Integers) -> bool:
    for other in drawn:
        if other == auditor:
            return False
    return is_candidate(table, row, auditor)


@rule
def _draw_weighted(
    table: Arrays, row: int, message: Message, auditors: Integers, ends: Integers, drawn: Integers
) -> int:
    """`auditors` are the ready ones by index, and `ends[i + 1] - ends[i]` is a share."""
    keys = (*_get_slot_keys(table, row), _widen(table.contributions[row].attempt), len(drawn))
    for trial in range(MAX_TRIAL_COUNT):
        point = np.int64(hash_integers(message, (*keys, trial)) % np.uint64(ends[-1]))
        low, high = 0, len(auditors)
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if ends[middle] <= point else (low, middle)
        if _is_available(table, row, auditors[low], drawn):
            return int(auditors[low])
    count = total_share = 0
    for rank, auditor in enumerate(auditors):
        if _is_available(table, row, auditor, drawn):
            count, total_share = count + 1, total_share + ends[rank + 1] - ends[rank]
    # Candidates without a share are drawn only if none has one.
    number = hash_integers(message, (*keys, _widen(MAX_TRIAL_COUNT)))
    point = np.int64(number % np.uint64(total_share if total_share else max(1, count)))
    for rank, auditor in enumerate(auditors):
        if _is_available(table, row, auditor, drawn):
            point -= ends[rank + 1] - ends[rank] if total_share else 1
            if point < 0:
                return int(auditor)
    return MISSING


@kernel
def _draw_auditors(
    table: Arrays,
    rows: Integers,
    message: Message,
    allocated: Integers,
    auditors: Integers,
    first_ends: Integers,
    repeat_ends: Integers,
    draw_counts: Integers,
    kinds: Integers,
    stops: Integers,
    drawn: Integers,
) -> None:
    """Fill the last three. A contribution's auditors are those of `drawn` up to its stop."""
    stop = 0
    for offset, row in enumerate(rows):
        contribution, start, first_choice = table.contributions[row], stop, MISSING
        if contribution.host < len(allocated) and not (
            contribution.attempt or contribution.header_count
        ):
            first_choice = allocated[contribution.host]
        if first_choice != MISSING and is_candidate(table, row, first_choice):
            drawn[stop], stop, kind = first_choice, stop + 1, KindCode.ALLOCATED
        else:
            kind = KindCode.REPLACEMENT if contribution.replacement_count else KindCode.FRESH
            is_repeat = contribution.pass_count and not contribution.replacement_count
            ends = repeat_ends if is_repeat else first_ends
            for _ in range(draw_counts[offset]):
                drawn[stop] = _draw_weighted(table, row, message, auditors, ends, drawn[start:stop])
                stop += drawn[stop] != MISSING
        kinds[offset], stops[offset] = kind.value, stop


def shuffle_allocation(table: Table, allocation: Allocation, seed: Digest) -> Integers:
    """Return, by participant row, the row of the auditor that the host gets, or `MISSING`."""
    count = allocation.position_count
    if count != count_positions(len(allocation.host_indexes)):
        raise CorruptMemoryError(f"position_count={count} does not match the allocation's hosts")
    order = np.fromiter(allocation.shares, np.int64).argsort()
    ends = np.fromiter(allocation.shares.values(), np.int64)[order].cumsum()
    data = create_hasher("shuffle").update(seed).digest(_KEY_BYTES * count)
    keys = np.frombuffer(data, ">u8").astype(np.uint64)
    positions, total = keys.argsort(kind="stable")[: len(allocation.host_indexes)], int(ends[-1])
    points = (int.from_bytes(seed[:_KEY_BYTES]) % total + positions * total // count) % total
    allocated = np.full(len(table.participants), MISSING)
    auditors = table.find_participants(allocation.shares)[order]
    hosts = table.find_participants(allocation.host_indexes)
    allocated[hosts] = auditors[ends.searchsorted(points, "right")]
    return allocated


class _PoolVersion:
    """What the draws derive from one version of the pool."""

    def __init__(self, state: LedgerState) -> None:
        self.version = state.audits.pool.version
        self._state = state
        self._usable_rounds: dict[RoundNumber, bool] = {}
        self._indexes = sorted(state.audits.pool.ready)
        self.auditors = state.table.find_participants(self._indexes)

    @cached_property
    def share_ends(self) -> Integers:
        return compute_share_ends(self._state.audits.pool, self._indexes)

    @cached_property
    def repeat_share_ends(self) -> Integers:
        pool = self._state.audits.pool
        if not pool.repeat_weights:
            return self.share_ends
        return compute_share_ends(pool, self._indexes, is_repeat=True)

    def verify_columns(self) -> None:
        """A draw's digest covers the state's dictionaries, and not their copies in the table."""
        table, pardons = self._state.table, self._state.audits.pardons
        is_ready, last_rounds = (
            table.participants["is_ready"],
            np.zeros(len(table.participants), int),
        )
        for index, items in pardons.items():
            last_rounds[table.participant_rows[index]] = items[-1].last_round
        if not (
            is_ready[self.auditors].all()
            and np.count_nonzero(is_ready) == len(self.auditors)
            and (table.participants["last_pardoned_round"] == last_rounds).all()
        ):
            raise CorruptMemoryError("the table's auditors differ from those of the pool")

    def is_usable(self, round_number: RoundNumber, allocation: Allocation) -> bool:
        if round_number not in self._usable_rounds:
            pool, shares = self._state.audits.pool, allocation.shares
            absent_share = sum(map(shares.__getitem__, shares.keys() - pool.ready.keys()))
            growth = compute_cap_size(pool) - allocation.cap_size
            self._usable_rounds[round_number] = (
                ALLOCATION_TOLERANCE_DIVISOR * absent_share <= TOTAL_SHARE
                and ALLOCATION_TOLERANCE_DIVISOR * growth <= allocation.cap_size
            )
        return self._usable_rounds[round_number]


def group_by_round(table: Table, rows: Integers) -> Iterator[tuple[RoundNumber, Integers]]:
    """Yield each round's number, with offsets into `rows`."""
    numbers = table.contributions["round_number"][rows]
    for number in sorted(set(numbers.tolist())):
        yield number, np.flatnonzero(numbers == number)


class DrawGenerator:
    """`get_beacon_value` returns the value at a position of the state's current beacon chain."""

    def __init__(self, state: LedgerState, get_beacon_value: Callable[[int], Digest]) -> None:
        self._state = state
        self._get_beacon_value = get_beacon_value
        # By round number, for the latest revealed value.
        self._revealed_value = b""
        self._secrets: dict[RoundNumber, Digest] = {}
        # By the round's secret, oldest first. See `shuffle_allocation`.
        self._allocated: dict[Digest, Integers] = {}
        self._pool: _PoolVersion | None = None

    def compute_numbers(self, purpose: str, rows: Integers) -> Numbers:
        """Return one secret number for each contribution. That of a repeat names its first pass."""
        table, numbers = self._state.table, np.zeros(len(rows), np.uint64)
        for round_number, offsets in group_by_round(table, rows):
            is_repeat, part = purpose == "repeat", np.zeros(len(offsets), np.uint64)
            message = self._create_message(purpose, round_number, 3 + is_repeat)
            _fill_numbers(table.arrays, rows[offsets], message, is_repeat, part)
            numbers[offsets] = part
        return numbers

    def select_sampled(self, rows: Integers) -> Mask:
        rates = [round_.audits.policy.sample_ppm for round_ in self._state.rounds.values()]
        return self._select_by_rate("sample", rows, rates)

    def select_repeated(self, rows: Integers) -> Mask:
        rates = [round_.audits.policy.repeat_ppm for round_ in self._state.rounds.values()]
        return self._select_by_rate("repeat", rows, rates)

    def draw_seal_sample(self, round_: Round) -> int:
        """Return the one row to audit in a sealed round whose sample came out empty."""
        rows = round_.list_rows()
        return int(rows[self.compute_numbers("seal-sample", rows).argmin()])

    def compute_block_seed(self) -> Digest:
        state = self._state
        secret = self._get_secret(state.last_opened_round)
        return hash_values("block-seed", state.run_id, secret, state.audits.block_draw_count)

    def list_shares(self) -> tuple[Integers, Integers]:
        """Return the rows of the ready auditors, and their shares of a weighted draw."""
        pool = self._get_pool()
        return pool.auditors, np.diff(pool.share_ends if len(pool.auditors) else [0])

    def draw_auditors(self, rows: Integers) -> list[Draw]:
        """Return the next counted draw of each. One that covers nobody has no auditors."""
        state, table = self._state, self._state.table
        kinds, indexes = np.zeros(len(rows), np.int64), [()] * len(rows)
        if len(rows) and not is_pool_depleted(state.audits.pool):
            self._get_pool().verify_columns()
            for round_number, offsets in group_by_round(table, rows):
                kinds[offsets], drawn = self._draw_round(round_number, rows[offsets])
                for offset, item in zip(offsets.tolist(), drawn, strict=True):
                    indexes[offset] = item
        return build_draws(table, rows, [KINDS[code] for code in kinds.tolist()], indexes)

    def _draw_round(self, round_number: RoundNumber, rows: Integers) -> tuple[Integers, list[Any]]:
        table, pool = self._state.table, self._get_pool()
        counts = table.contributions["replacement_count"][rows].astype(np.int64)
        counts = np.maximum(1, np.minimum(counts, len(table.participants)))
        kinds, stops, drawn = counts.copy(), counts.copy(), np.zeros(counts.sum(), np.int64)
        message = self._create_message("auditor", round_number, 6)
        ends = pool.share_ends, pool.repeat_share_ends
        choices = self._get_allocated(round_number), pool.auditors, *ends
        _draw_auditors(table.arrays, rows, message, *choices, counts, kinds, stops, drawn)
        indexes = tuple(table.list_indexes(drawn[: stops[-1]]))
        return kinds, [indexes[start:stop] for start, stop in pairwise([0, *stops.tolist()])]

    def _select_by_rate(self, purpose: str, rows: Integers, rates_ppm: list[int]) -> Mask:
        offsets = (
            self._state.table.contributions["round_number"][rows] - self._state.final_round - 1
        )
        limits = np.array(rates_ppm, np.uint64)[offsets]
        return np.asarray(self.compute_numbers(purpose, rows) % MILLION < limits)

    def _create_message(self, purpose: str, round_number: RoundNumber, key_count: int) -> Message:
        digests = self._state.run_id, self._get_secret(round_number)
        return create_message(purpose, digests, key_count)

    def _get_secret(self, round_number: RoundNumber) -> Digest:
        audits = self._state.audits
        if self._revealed_value != audits.beacon_value:
            self._revealed_value, self._secrets = audits.beacon_value, {}
        if round_number not in self._secrets:
            # A challenge can follow a round's reveal. Its later draws use the next round's secret.
            position = audits.beacon_position + max(1, round_number - audits.revealed_round)
            self._secrets[round_number] = self._get_beacon_value(position)
        return self._secrets[round_number]

    def _get_pool(self) -> _PoolVersion:
        if self._pool is None or self._pool.version != self._state.audits.pool.version:
            self._pool = _PoolVersion(self._state)
        return self._pool

    def _get_allocated(self, round_number: RoundNumber) -> Integers:
        state, allocation = self._state, self._state.rounds[round_number].audits.allocation
        is_secret = round_number > state.audits.revealed_round
        if not (allocation and is_secret and self._get_pool().is_usable(round_number, allocation)):
            return np.zeros(0, np.int64)
        secret = self._get_secret(round_number)
        if secret not in self._allocated:
            seed = hash_values("deck", state.run_id, secret)
            self._allocated = dict([*self._allocated.items()][-1:])
            self._allocated[secret] = shuffle_allocation(state.table, allocation, seed)
        return self._allocated[secret]
