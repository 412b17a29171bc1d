"""Limits the capacity that an auditor declares to the throughput that it has shown."""

from collections import Counter, deque
from collections.abc import Mapping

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
        # (ledger time, auditor index), oldest first.
        self._passes: deque[tuple[int, int]] = deque()
        self._pass_counts: Counter[int] = Counter()

    def record_passes(self, command: RecordPasses, time_ms: int) -> None:
        self._expire_passes(time_ms)
        for signed_pass in command.passes:
            self._passes.append((time_ms, signed_pass.body.auditor_index))
            self._pass_counts[signed_pass.body.auditor_index] += 1

    def limit_capacities(
        self, capacities: Mapping[ParticipantIndex, int], time_ms: int
    ) -> dict[ParticipantIndex, int]:
        self._expire_passes(time_ms)
        return {
            index: min(capacity, 1 + self._pass_counts[index] // PASSES_PER_QUEUED_AUDIT)
            for index, capacity in capacities.items()
        }

    def _expire_passes(self, time_ms: int) -> None:
        while self._passes and self._passes[0][0] <= time_ms - self.round_ms:
            self._pass_counts[self._passes.popleft()[1]] -= 1
