"""When each ledger event happened on this machine's clock, and what waits for one."""

import itertools
import time
from dataclasses import dataclass

from roundledger.harness.loadtest.scenario import LedgerEvent
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.server.waiting import ChangeNotifier

_EVENTS_BY_TAG: dict[object, LedgerEvent] = {event.value: event for event in LedgerEvent}


@dataclass(frozen=True)
class TimedEvent:
    event: LedgerEvent
    # The round that was committed or finalized; for other events, the one after the head.
    round_number: int
    epoch: int
    observed_seconds: float
    time_ms: int
    # The deadline of the latest opening, in ledger time.
    deadline_ms: int


class Timeline:
    def __init__(self, state: LedgerState) -> None:
        self.events: list[TimedEvent] = []
        self._state = state
        self._epoch = 0
        self._changes = ChangeNotifier()

    def observe_entry(self, outcome: Outcome) -> None:
        if outcome.command is None or outcome.rejection:
            return
        if event := _EVENTS_BY_TAG.get(outcome.command.__struct_config__.tag):
            self._append_event(event)
        log_index = self._state.log_index
        if any(item.log_index == log_index for item in self._state.convictions.values()):
            self._append_event(LedgerEvent.CONVICTION)
        if self._state.epoch > self._epoch:
            self._epoch = self._state.epoch
            self._append_event(LedgerEvent.ROLLBACK)

    def list_events(self, *kinds: LedgerEvent) -> list[TimedEvent]:
        return [item for item in self.events if item.event in kinds]

    async def wait_for_event(self, event: LedgerEvent, min_round: int, min_epoch: int = 0) -> None:
        for index in itertools.count():
            if index == len(self.events):
                await self._changes.wait_for_change()
            item = self.events[index]
            if item.event is event and item.round_number >= min_round and item.epoch >= min_epoch:
                return

    def estimate_close_times(self) -> dict[int, float]:
        """Return when each round first closed: at its deadline, or at its seal if that is earlier.

        Ledger time never gains on this clock, so the smallest later difference between the two
        is an offset without the time that the seal took to commit and to be observed. A round is
        left out if a rollback came before the next one opened.
        """
        open_epochs = {i.round_number: i.epoch for i in self.list_events(LedgerEvent.OPEN)[::-1]}
        seals = {item.round_number: item for item in self.list_events(LedgerEvent.SEAL)[::-1]}
        close_times, offset_seconds = {}, float("inf")
        for item in reversed(self.events):
            offset_seconds = min(offset_seconds, item.observed_seconds - item.time_ms / 1000)
            number = item.round_number
            if seals.get(number) is item and open_epochs.get(number + 1) == item.epoch:
                close_times[number] = offset_seconds + min(item.time_ms, item.deadline_ms) / 1000
        return close_times

    def _append_event(self, event: LedgerEvent) -> None:
        state = self._state
        rounds = {LedgerEvent.COMMIT: state.head_round, LedgerEvent.FINALIZE: state.final_round}
        number, now = rounds.get(event, state.head_round + 1), time.monotonic()
        self.events.append(
            TimedEvent(event, number, state.epoch, now, state.time_ms, state.last_deadline_ms)
        )
        self._changes.notify()
