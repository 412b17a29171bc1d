"""Wakes a stripe's tasks: those of a round's critical path at once, and the others in batches.

See journal/fixed-cost-of-a-stripe.md.
"""

import asyncio
from collections.abc import Callable

from roundledger.ledger.state import LedgerState
from roundledger.protocol import entries
from roundledger.protocol.draws import DrawAudits, UpdateAuditors
from roundledger.server.aggregator.tasks import ChangeSignal

ROUTINE_DELAYS_PER_ROUND = 30
MAX_ROUTINE_DELAY_MS = 3_000
# A round has thousands of these entries, and none makes a stripe's background work urgent.
_ROUTINE_COMMANDS = (
    entries.Accept,
    entries.AssignAudits,
    entries.AssignOldestAudits,
    DrawAudits,
    entries.Enroll,
    entries.RecordPasses,
    entries.Tick,
    UpdateAuditors,
)


def is_routine_command(command: entries.Command | None) -> bool:
    return command is None or isinstance(command, _ROUTINE_COMMANDS)


def compute_routine_delay_ms(state: LedgerState) -> int:
    """Return 0 while hosts wait for a commit, or for a rollback's rounds to be summed again."""
    if len(state.open_rounds) > 1 or state.sealed_rounds:
        return 0
    return min(MAX_ROUTINE_DELAY_MS, state.policy.round_ms // ROUTINE_DELAYS_PER_ROUND)


class StripeChanges(ChangeSignal):
    """Every change also reaches `background`, a routine one after up to `get_delay_ms()`."""

    def __init__(self, get_delay_ms: Callable[[], int] = lambda: 0) -> None:
        super().__init__()
        self.background = ChangeSignal()
        self._get_delay_ms = get_delay_ms
        self._timer: asyncio.TimerHandle | None = None

    def notify(self) -> None:
        super().notify()
        self._notify_background()

    def notify_routine(self) -> None:
        """Announce a stored object, or entries for which `is_routine_command` holds."""
        super().notify()
        if not (delay_ms := self._get_delay_ms()):
            self._notify_background()
        elif self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(delay_ms / 1000, self._notify_background)

    def _notify_background(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        self.background.notify()
