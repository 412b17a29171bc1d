"""What the history reveals about which entries took effect.

An entry whose precondition fails stays in the log and changes nothing. The checker does not repeat
audit assignments, so it knows necessary preconditions only. It therefore asks the history whether
an entry took effect, and reports a violation if one did although a precondition failed.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence

from roundledger.harness.checker.timeline import NEVER
from roundledger.harness.loadtest.history import Call
from roundledger.protocol import entries
from roundledger.protocol.api.participation import POLL_DUTIES, Duties
from roundledger.protocol.api.reads import GET_INCIDENTS, GET_STATUS, IncidentsReply, Status
from roundledger.protocol.contributions import Header
from roundledger.protocol.history import Conviction

_REVEALING_ENDPOINTS = {POLL_DUTIES.name, GET_STATUS.name, GET_INCIDENTS.name}


class ObservedEffects:
    def __init__(
        self,
        ledger: Sequence[entries.Entry | None],
        calls: Iterable[Call],
        replayed_convictions: Iterable[Conviction],
    ) -> None:
        # The `OpenRound` and `Seal` entries that a later entry or a reply names.
        self.referenced_indexes: set[int] = set()
        self.convictions = set(replayed_convictions)
        # For an entry that was logged again, the log index of its next occurrence.
        self.repeat_indexes: dict[int, int] = {}
        self.last_verdict_indexes: dict[Header, int] = {}
        # By header: the participants whose duties listed its dispute.
        self.dispute_parties: defaultdict[Header, set[int | None]] = defaultdict(set)
        self._final_rounds: dict[int, int] = {}
        self._scan_ledger(ledger)
        for call in calls:
            if call.endpoint_name in _REVEALING_ENDPOINTS:
                self._scan_reply(call.participant_index, call.decode_reply())
        self._observed_indexes = sorted(self._final_rounds)

    def find_next_final_round(self, log_index: int) -> tuple[int, int]:
        """Return (log index, final round) of the first reply from `log_index` on, or NEVER."""
        offset = bisect_left(self._observed_indexes, log_index)
        if offset == len(self._observed_indexes):
            return NEVER, NEVER
        observed_index = self._observed_indexes[offset]
        return observed_index, self._final_rounds[observed_index]

    def is_replaced(self, log_index: int) -> bool:
        """Return whether a later occurrence of the entry is the one that took effect."""
        while log_index := self.repeat_indexes.get(log_index, 0):
            if log_index in self.referenced_indexes:
                return True
        return False

    def _scan_ledger(self, ledger: Sequence[entries.Entry | None]) -> None:
        # A `Finalize` counts as its round number, because a rollback gives the round a new seal.
        last_indexes: dict[entries.Command | int, int] = {}
        # By the log index of an `OpenRound` or a `Seal`.
        round_numbers: dict[int, int] = {}
        for log_index, entry in enumerate(ledger, 1):
            command = entry.command if entry else None
            key: entries.Command | int | None = None
            match command:
                case entries.OpenRound(round_number):
                    key, round_numbers[log_index] = command, round_number
                case entries.Seal(open_index):
                    key, round_numbers[log_index] = command, round_numbers.get(open_index, 0)
                case entries.Finalize(seal_index):
                    key = round_numbers.get(seal_index)
            if key:
                if key in last_indexes:
                    self.repeat_indexes[last_indexes[key]] = log_index
                last_indexes[key] = log_index
            if isinstance(command, entries.Seal | entries.AppointSubstitutes):
                self.referenced_indexes.add(command.open_index)
            if isinstance(command, entries.Commit | entries.RecordScreens):
                self.referenced_indexes.add(command.seal_index)
            if isinstance(command, entries.RecordVerdict):
                self.last_verdict_indexes[command.verdict.header.body] = log_index
            if isinstance(command, entries.RecordVerdict | entries.RecordEquivocation):
                # After a rollback, the same `OpenRound` takes effect a second time.
                last_indexes = {
                    earlier: index
                    for earlier, index in last_indexes.items()
                    if not isinstance(earlier, entries.OpenRound)
                }

    def _scan_reply(self, participant_index: int | None, reply: object) -> None:
        if isinstance(reply, Status | Duties):
            log_index = reply.position.log_index
            earlier_round = self._final_rounds.get(log_index, 0)
            self._final_rounds[log_index] = max(reply.final_round, earlier_round)
        if isinstance(reply, Duties):
            if reply.assignment:
                self.referenced_indexes.add(reply.assignment.open_index)
            for task in reply.disputes:
                self.dispute_parties[task.header.body].add(participant_index)
        if isinstance(reply, IncidentsReply):
            self.convictions.update(reply.convictions)
