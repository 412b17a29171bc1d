"""The latest final round in which each participant contributed or audited."""

from collections.abc import Iterable

from roundledger.ledger.transition import Outcome
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import HistoryStore

MAX_SCANNED_ROUNDS_PER_REQUEST = 64


class ActivityIndex:
    """It scans the rounds from before this process's start on demand, each at most once."""

    def __init__(self, applier: Applier, history: HistoryStore) -> None:
        self._history = history
        self._latest_rounds: dict[int, int] = {}
        self._unscanned_round = applier.state.final_round
        self._is_scanning = False
        applier.entry_listeners.append(self._observe_entry)

    def get_latest_round(self, participant_index: ParticipantIndex) -> int | None:
        """Return None if there is none, or if `scan_history` has yet to reach it."""
        return self._latest_rounds.get(participant_index)

    async def scan_history(self, participant_index: ParticipantIndex) -> None:
        for _ in range(min(self._unscanned_round, MAX_SCANNED_ROUNDS_PER_REQUEST)):
            if self._is_scanning or participant_index in self._latest_rounds:
                break
            self._is_scanning = True
            try:
                details = await self._history.load_details(self._unscanned_round)
            finally:
                self._is_scanning = False
            self._add_round(self._unscanned_round, details.final_round.contributions)
            self._unscanned_round = RoundNumber(self._unscanned_round - 1)

    def _observe_entry(self, outcome: Outcome) -> None:
        if final_round := outcome.final_round:
            self._add_round(final_round.commit.round_number, final_round.contributions)

    def _add_round(self, round_number: int, contributions: Iterable[FinalContribution]) -> None:
        latest_rounds = self._latest_rounds
        for item in contributions:
            for index in (item.host_index, *item.auditor_indexes):
                if latest_rounds.get(index, 0) < round_number:
                    latest_rounds[index] = round_number
