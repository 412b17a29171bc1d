"""The draws of a version 2 ledger, as functions of the state and of each round's secret.

The leader computes them to log their results, and replay to check those. No draw depends on update
bytes, arrival order or ledger hashes, which a submitter could grind.
"""

from bisect import bisect_left
from collections.abc import Callable, Mapping, Sequence
from zlib import crc32

from roundledger.protocol.beacon import SEGMENT_LENGTH, BeaconChain
from roundledger.protocol.digests import Digest, create_hasher, hash_values
from roundledger.protocol.draws import Draw, DrawKind
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import MILLION
from tests.oracle.frozen.audits.eligibility import is_candidate
from tests.oracle.frozen.audits.pool import (
    TOTAL_SHARE,
    ShareTable,
    compute_cap_size,
    compute_shares,
    count_positions,
    is_pool_depleted,
)
from tests.oracle.frozen.audits.state import Allocation
from tests.oracle.frozen.state import Contribution, LedgerState, Round

# A weighted draw tries this many times for a candidate before it lists all candidates.
MAX_TRIAL_COUNT = 8
# Each barred position is a second chance for the remaining keys. An allocation is therefore unused
# while over 1 / this of it belongs to absent keys, or the fleet has outgrown its cap by as much.
ALLOCATION_TOLERANCE_DIVISOR = 8
_KEY_BYTES = 8


class _PermutedAllocation:
    def __init__(self, allocation: Allocation, seed: Digest) -> None:
        if allocation.position_count != count_positions(len(allocation.host_indexes)):
            raise CorruptMemoryError(
                f"position_count={allocation.position_count} does not match the allocation's hosts"
            )
        self._allocation = allocation
        self._table = ShareTable(allocation.shares)
        self._offset = int.from_bytes(seed[:_KEY_BYTES])
        data = create_hasher("shuffle").update(seed).digest(_KEY_BYTES * allocation.position_count)
        keys = [data[start : start + _KEY_BYTES] for start in range(0, len(data), _KEY_BYTES)]
        self._positions = sorted(range(allocation.position_count), key=keys.__getitem__)

    def find_auditor(self, host_index: ParticipantIndex) -> ParticipantIndex | None:
        host_indexes, position_count = (
            self._allocation.host_indexes,
            self._allocation.position_count,
        )
        rank = bisect_left(host_indexes, host_index)
        if host_indexes[rank : rank + 1] != [host_index]:
            return None
        point = self._offset + self._positions[rank] * self._table.total // position_count
        return self._table.find_auditor(point)


def find_owner_chain(state: LedgerState, beacons: Sequence[BeaconChain]) -> BeaconChain:
    commitment = state.audits.beacon_commitment
    for beacon in beacons:
        if beacon.commitment == commitment:
            return beacon
    raise ConfigurationError(f"the leader lacks the beacon chain {commitment.hex()}")


def compute_beacon_value(
    state: LedgerState, beacons: Sequence[BeaconChain], position: int
) -> Digest:
    chain, derivation = find_owner_chain(state, beacons), state.audits.derivation
    if derivation is None:
        return chain.compute_value(position)
    if derivation.value_count - position > SEGMENT_LENGTH + state.policy.history_bound:
        raise CorruptMemoryError(
            f"value_count={derivation.value_count} is impossible at beacon position {position}"
        )
    return chain.compute_derived_value(derivation, position)


def compute_input_checksum(state: LedgerState, contribution: Contribution) -> int:
    """Covers every fact about `contribution` on which its draws depend."""
    facts, header = contribution.audits, contribution.signed_header.body
    values = [header.slot.round_number, header.slot.host_index, header.executor_index]
    values += facts.header_count, facts.attempt, *facts.auditor_indexes
    values += (challenge.challenger_index for challenge in contribution.unconfirmed_challenges)
    if (audit := state.audits.find_audit(contribution.contribution_id)) is not None:
        values += [-audit.replacement_count] if audit.replacement_count else []
        values += (index for index, item in audit.assignments.items() if item.is_counted)
    return crc32(encode(values))


def build_draw(
    state: LedgerState,
    contribution: Contribution,
    kind: DrawKind,
    *auditor_indexes: ParticipantIndex,
) -> Draw:
    slot, attempt = contribution.signed_header.body.slot, contribution.audits.attempt
    target = slot.round_number, slot.host_index, contribution.contribution_id
    return Draw(
        *target, attempt, kind, auditor_indexes, compute_input_checksum(state, contribution)
    )


class DrawGenerator:
    """`get_beacon_value` returns the value at a position of the state's current beacon chain."""

    def __init__(self, state: LedgerState, get_beacon_value: Callable[[int], Digest]) -> None:
        self._state = state
        self._get_beacon_value = get_beacon_value
        # By round number, for the latest revealed value.
        self._revealed_value = b""
        self._secrets: dict[RoundNumber, Digest] = {}
        # By the round's secret, oldest first.
        self._allocations: dict[Digest, _PermutedAllocation] = {}
        # The remaining caches are valid for this version of the pool.
        self._pool_version = -1
        self._shares: dict[ParticipantIndex, int] = {}
        self._table: ShareTable | None = None
        self._usable_allocations: dict[RoundNumber, bool] = {}

    def compute_number(self, purpose: str, contribution: Contribution, *keys: int) -> int:
        """Return a secret number that depends on the slot of `contribution`, not on its content."""
        slot, header_count = contribution.signed_header.body.slot, contribution.audits.header_count
        values = slot.round_number, slot.host_index, header_count, *keys
        secret = self._get_secret(slot.round_number)
        return int.from_bytes(
            hash_values(purpose, self._state.run_id, secret, *values)[:_KEY_BYTES]
        )

    def is_sampled(self, round_: Round, contribution: Contribution) -> bool:
        number = self.compute_number("sample", contribution)
        return number % MILLION < round_.audits.policy.sample_ppm

    def draw_seal_sample(self, round_: Round) -> Contribution:
        """Return the one contribution to audit in a sealed round whose sample came out empty."""
        contributions = round_.iterate_contributions()
        return min(contributions, key=lambda item: self.compute_number("seal-sample", item))

    def is_repeated(self, contribution: Contribution) -> bool:
        round_ = self._state.rounds[contribution.signed_header.body.slot.round_number]
        number = self.compute_number("repeat", contribution, contribution.audits.auditor_indexes[0])
        return number % MILLION < round_.audits.policy.repeat_ppm

    def compute_block_seed(self) -> Digest:
        state = self._state
        secret = self._get_secret(state.last_opened_round)
        return hash_values("block-seed", state.run_id, secret, state.audits.block_draw_count)

    def get_shares(self) -> Mapping[ParticipantIndex, int]:
        """Return the positive shares of the ready auditors."""
        self._refresh_caches()
        if not self._shares:
            pool = self._state.audits.pool
            self._shares = compute_shares(pool.ready, pool.weights, compute_cap_size(pool))
        return self._shares

    def draw_auditors(self, contribution: Contribution) -> Draw | None:
        """Return the next counted draw of `contribution`, or None if it covers nobody."""
        state = self._state
        if is_pool_depleted(state.audits.pool):
            return None
        self._refresh_caches()
        if (auditor_index := self._find_auditor(contribution)) is not None:
            return build_draw(state, contribution, DrawKind.ALLOCATED, auditor_index)
        audit = state.audits.find_audit(contribution.contribution_id)
        replacement_count = audit.replacement_count if audit else 0
        drawn: list[ParticipantIndex] = []
        for _ in range(max(1, min(replacement_count, len(state.participants)))):
            if (auditor_index := self._draw_weighted(contribution, drawn)) is not None:
                drawn.append(auditor_index)
        kind = DrawKind.REPLACEMENT if replacement_count else DrawKind.FRESH
        return build_draw(state, contribution, kind, *drawn) if drawn else None

    def _get_secret(self, round_number: RoundNumber) -> Digest:
        audits = self._state.audits
        if self._revealed_value != audits.beacon_value:
            self._revealed_value, self._secrets = audits.beacon_value, {}
        if round_number not in self._secrets:
            # A challenge can follow a round's reveal. Its later draws use the next round's secret.
            position = audits.beacon_position + max(1, round_number - audits.revealed_round)
            self._secrets[round_number] = self._get_beacon_value(position)
        return self._secrets[round_number]

    def _refresh_caches(self) -> None:
        if self._pool_version != self._state.audits.pool.version:
            self._pool_version = self._state.audits.pool.version
            self._shares, self._table, self._usable_allocations = {}, None, {}

    def _is_allocation_usable(self, round_number: RoundNumber, allocation: Allocation) -> bool:
        if round_number not in self._usable_allocations:
            pool = self._state.audits.pool
            absent_share = sum(
                map(allocation.shares.__getitem__, allocation.shares.keys() - pool.ready.keys())
            )
            self._usable_allocations[round_number] = (
                ALLOCATION_TOLERANCE_DIVISOR * absent_share <= TOTAL_SHARE
                and ALLOCATION_TOLERANCE_DIVISOR * (compute_cap_size(pool) - allocation.cap_size)
                <= allocation.cap_size
            )
        return self._usable_allocations[round_number]

    def _find_auditor(self, contribution: Contribution) -> ParticipantIndex | None:
        state, facts, slot = self._state, contribution.audits, contribution.signed_header.body.slot
        allocation = state.rounds[slot.round_number].audits.allocation
        if facts.attempt or facts.header_count or allocation is None:
            return None
        is_revealed = slot.round_number <= state.audits.revealed_round
        if is_revealed or not self._is_allocation_usable(slot.round_number, allocation):
            return None
        secret = self._get_secret(slot.round_number)
        if secret not in self._allocations:
            seed = hash_values("deck", state.run_id, secret)
            self._allocations = dict([*self._allocations.items()][-1:]) | {
                secret: _PermutedAllocation(allocation, seed)
            }
        index = self._allocations[secret].find_auditor(slot.host_index)
        return index if index is not None and is_candidate(state, contribution, index) else None

    def _draw_weighted(
        self, contribution: Contribution, drawn: list[ParticipantIndex]
    ) -> ParticipantIndex | None:
        state, shares, pool = self._state, self.get_shares(), self._state.audits.pool
        self._table = table = self._table or ShareTable(shares)
        audit = state.audits.find_audit(contribution.contribution_id)
        is_replacement = audit and audit.replacement_count
        if pool.repeat_weights and contribution.audits.auditor_indexes and not is_replacement:
            shares = compute_shares(pool.ready, pool.repeat_weights, compute_cap_size(pool))
            table = ShareTable(shares)

        def is_available(index: ParticipantIndex) -> bool:
            return index not in drawn and is_candidate(state, contribution, index)

        def compute_point(trial: int) -> int:
            keys = contribution.audits.attempt, len(drawn), trial
            return self.compute_number("auditor", contribution, *keys)

        for trial in range(MAX_TRIAL_COUNT):
            if is_available(index := table.find_auditor(compute_point(trial))):
                return index
        if not (candidates := list(filter(is_available, state.audits.pool.ready))):
            return None
        weighted = {index: shares[index] for index in candidates if index in shares}
        table = ShareTable(weighted or dict.fromkeys(candidates, 1))
        return table.find_auditor(compute_point(MAX_TRIAL_COUNT))
