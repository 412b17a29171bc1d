"""The slots of one block of final rounds whose passes no longer stand, with their counts."""

from collections.abc import Collection, Iterator, Mapping
from typing import Self

import numpy as np

from roundledger.ledger.certification import VoidedCounts
from roundledger.ledger.table.layout import Integers, Mask
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.identifiers import RoundNumber
from roundledger.server.replica.state.work_rows import HOST, ROUND, VoidedRows

HostsByRound = Mapping[RoundNumber, Collection[int]]

# A key is the round's offset in the block, and then the host index. `MAX_BLOCK_ROUNDS` fit.
_HOST_BITS = MAX_INTEGER.bit_length()
# The rows of `VoidedSlots._flags`. A restored slot has none of them.
_IS_VOIDED, _HAS_CONVICTED_EXECUTOR, _IS_DUE, _MAY_VOID_MORE = range(4)
_NO_KEYS, _NO_FLAGS = np.zeros(0, np.int64), np.zeros((4, 0), np.bool_)


class VoidedSlots:
    """Immutable, and in order of round and host. A due slot awaits the referee's recheck."""

    def __init__(
        self, first_round: int, keys: Integers = _NO_KEYS, flags: Mask = _NO_FLAGS
    ) -> None:
        self.first_round = first_round
        self.count, self.convicted_count, self._due_count, unproved_count = (
            int(np.count_nonzero(row)) for row in flags
        )
        self.may_void_more = unproved_count > 0
        if 2 * self.count < len(keys):
            keys, flags = keys[flags[_IS_VOIDED]], flags.compress(flags[_IS_VOIDED], axis=1)
        self._keys, self._flags = keys, flags

    def add_rows(self, voided: VoidedRows) -> Self:
        """A row replaces what is known about its slot, which becomes due."""
        rows, flags = voided.rows, np.ones((len(_NO_FLAGS), len(voided.rows)), np.bool_)
        flags[_HAS_CONVICTED_EXECUTOR] = voided.has_convicted_executor
        flags[_MAY_VOID_MORE] = voided.has_unproved_passer
        keys = (rows[:, ROUND] - self.first_round) << _HOST_BITS | rows[:, HOST]
        keys, offsets = np.unique(np.concatenate((keys, self._keys)), return_index=True)
        flags = np.concatenate((flags, self._flags), axis=1).take(offsets, axis=1)
        return type(self)(self.first_round, keys, flags)

    def remove_slots(self, hosts: HostsByRound) -> Self:
        return self._clear_flags(hosts, _IS_VOIDED)

    def settle_slots(self, hosts: HostsByRound) -> Self:
        """They stay voided, but need no recheck."""
        return self._clear_flags(hosts, _IS_DUE)

    def count_slots(self, round_number: int) -> VoidedCounts:
        """Count those of `round_number`, and those of the block up to that round."""
        start, stop = map(self._count_earlier, (round_number, round_number + 1))
        is_voided, is_convicted = self._flags[:_IS_DUE, :stop]
        parts = is_voided[start:], is_voided, is_convicted
        return VoidedCounts(*(int(np.count_nonzero(part)) for part in parts))

    def iterate_due_slots(self, first_round: int = 0) -> Iterator[tuple[int, int]]:
        start = self._count_earlier(first_round) if first_round > self.first_round else 0
        keys = self._keys[start:][self._flags[_IS_DUE, start:]] if self._due_count else ()
        return map(self._decode_key, keys)

    def list_due_slots(self, hosts: HostsByRound) -> list[tuple[int, int]]:
        offsets = np.unique(self._find_offsets(hosts))
        return list(map(self._decode_key, self._keys[offsets[self._flags[_IS_DUE, offsets]]]))

    def _clear_flags(self, hosts: HostsByRound, first_row: int) -> Self:
        flags = self._flags.copy()
        flags[first_row:, self._find_offsets(hosts)] = False
        return type(self)(self.first_round, self._keys, flags)

    def _decode_key(self, key: int) -> tuple[int, int]:
        return self.first_round + (int(key) >> _HOST_BITS), int(key) & MAX_INTEGER

    def _list_rounds(self) -> range:
        stop = self._decode_key(self._keys[-1])[0] + 1 if len(self._keys) else 0
        return range(self.first_round, stop)

    def _count_earlier(self, round_number: int) -> int:
        if round_number not in self._list_rounds():
            return len(self._keys)
        return int(self._keys.searchsorted((round_number - self.first_round) << _HOST_BITS))

    def _find_offsets(self, hosts: HostsByRound) -> Integers:
        rounds = self._list_rounds()
        numbers: Collection[int] = hosts if len(hosts) < len(rounds) else rounds
        parts = [
            np.fromiter(hosts[RoundNumber(number)], np.int64)
            | (number - self.first_round) << _HOST_BITS
            for number in numbers
            if number in hosts and number in rounds
        ]
        keys = np.concatenate([_NO_KEYS, *parts])
        offsets = self._keys.searchsorted(keys).clip(max=len(self._keys) - 1)
        found: Integers = offsets[self._keys[offsets] == keys]
        return found
