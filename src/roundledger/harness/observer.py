"""Follows a run's ledger as a reader, to wait for conditions and to measure outcomes."""

import asyncio
from collections.abc import Callable, Iterable

from roundledger.client.calls.reader import Reader
from roundledger.ledger.state import LedgerState, create_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol.contributions import Header
from roundledger.protocol.history import FinalRound
from roundledger.protocol.manifest import Run

Condition = Callable[[LedgerState], object]


class LedgerObserver:
    def __init__(self, run: Run, reader: Reader) -> None:
        self.reader = reader
        self.state = create_state(run)
        self.final_rounds: list[FinalRound] = []
        # Called after each entry, while `state` is the state that the entry produced.
        self.listeners: list[Callable[[Outcome], None]] = []
        self._waiters: dict[asyncio.Event, Condition] = {}

    async def run(self) -> None:
        async for encoded_entry in self.reader.follow_entries(self.state.log_index + 1):
            outcome = apply_entry(self.state, encoded_entry)
            if outcome.final_round:
                self.final_rounds.append(outcome.final_round)
            for listener in self.listeners:
                listener(outcome)
            for event, condition in self._waiters.items():
                if not event.is_set() and condition(self.state):
                    event.set()

    async def wait_for_state(self, condition: Condition) -> LedgerState:
        """Return the current state once `condition` has held after any entry."""
        if not condition(self.state):
            event = asyncio.Event()
            self._waiters[event] = condition
            try:
                await event.wait()
            finally:
                del self._waiters[event]
        return self.state

    async def count_finalized(self, headers: Iterable[Header]) -> int:
        """Return how many of `headers` the final rounds hold."""
        candidates = set(headers)
        finalized_count = 0
        for round_number in sorted({header.slot.round_number for header in candidates}):
            if round_number <= self.state.final_round:
                reply = await self.reader.fetch_round(round_number)
                finalized_count += sum(signed.body in candidates for signed in reply.headers)
        return finalized_count
