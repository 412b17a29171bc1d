"""Limits the capacity that an auditor declares to the throughput that it has shown."""

from collections import Counter, deque
from collections.abc import Iterable
from itertools import repeat

import numpy as np

from roundledger.ledger.table.layout import Integers
from roundledger.protocol.entries import RecordPasses
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

# A queue holds one audit, and one more for each this many passes within the last round length.
PASSES_PER_QUEUED_AUDIT = 4


class AuditThroughput:
    """An audit that waits in the queue of a slow or silent auditor delays finality."""

    def __init__(self, round_ms: int) -> None:
        self.round_ms = round_ms
        # (ledger time, auditor indexes), oldest first.
        self._passes: deque[tuple[int, list[ParticipantIndex]]] = deque()
        self._pass_counts: Counter[int] = Counter()

    def record_passes(self, command: RecordPasses, time_ms: int) -> None:
        self._expire_passes(time_ms)
        indexes = [signed_pass.body.auditor_index for signed_pass in command.passes]
        self._passes.append((time_ms, indexes))
        self._pass_counts.update(indexes)

    def limit_capacities(
        self, indexes: Iterable[ParticipantIndex], capacities: Integers, time_ms: int
    ) -> Integers:
        self._expire_passes(time_ms)
        pass_counts = np.fromiter(map(self._pass_counts.get, indexes, repeat(0)), np.int64)
        return np.minimum(capacities, 1 + pass_counts // PASSES_PER_QUEUED_AUDIT)

    def _expire_passes(self, time_ms: int) -> None:
        while self._passes and self._passes[0][0] <= time_ms - self.round_ms:
            for index in self._passes.popleft()[1]:
                self._pass_counts[index] -= 1
