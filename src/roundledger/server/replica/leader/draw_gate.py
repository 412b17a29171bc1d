"""Orders challenges and verdicts behind the leader's draws, which each of them would invalidate.

See journal/conviction-bursts.md.
"""

import asyncio

from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.entries import Command, OpenDispute, RecordVerdict

# It exceeds a commit and a confirmation of draws between distant replicas.
MAX_PROPOSAL_DELAY_MS = 1_000


def _invalidates_draws(command: Command) -> bool:
    return isinstance(command, OpenDispute | RecordVerdict)


class DrawGate:
    """It closes only within a round length of a rejected draw, so a lone verdict does not wait."""

    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._open_event = asyncio.Event()
        self.reset_term()

    def reset_term(self) -> None:
        self._contention_end_ms = 0
        # Of the latest proposal that invalidates draws.
        self._proposal_index = 0
        self._has_planned_draws = False
        self._open_event.set()

    async def wait_for_turn(self, command: Command) -> None:
        if _invalidates_draws(command) and not self._is_near_finality(command):
            await wait_for_event(self._open_event, MAX_PROPOSAL_DELAY_MS)

    def _is_near_finality(self, command: Command) -> bool:
        """Return whether `command` is a challenge that a `Finalize` could overtake in its wait."""
        if not isinstance(command, OpenDispute):
            return False
        state = self._state
        round_ = state.rounds.get(command.challenge.body.header.body.slot.round_number)
        if round_ is None or round_.window_start_ms is None:
            return False
        window_end_ms = round_.window_start_ms + state.get_window_ms(round_)
        # The latest entry's time can be older than the leader's clock.
        return window_end_ms - state.time_ms <= MAX_PROPOSAL_DELAY_MS + state.policy.round_ms

    def record_proposal(self, command: Command, log_index: int) -> None:
        if _invalidates_draws(command):
            self._proposal_index = log_index

    def observe_entry(self, outcome: Outcome) -> None:
        if isinstance(outcome.command, DrawAudits) and outcome.rejection is not None:
            self._contention_end_ms = get_monotonic_ms() + self._state.policy.round_ms

    def request_draws(self) -> bool:
        """Return whether draws from the present state will apply. Proposals wait until they can."""
        is_contended = get_monotonic_ms() < self._contention_end_ms
        if is_contended:
            self._open_event.clear()
        self._has_planned_draws = not is_contended or self._proposal_index <= self._state.log_index
        return self._has_planned_draws

    def finish_plan(self) -> None:
        """Call once a plan is appended to the log, or is empty."""
        if self._has_planned_draws:
            self._open_event.set()
