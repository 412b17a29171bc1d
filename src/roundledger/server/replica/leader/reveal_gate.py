"""Withholds a beacon value until a state that a majority has confirmed asks for it too.

Even a rejected `RevealBeacon` is public, so the transition cannot protect a secret from a leader
whose own state is wrong.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits import version1, version2
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.entries import Command, RevealBeacon
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.state.state_checks import StateChecker

# Replicas skip some captures, so a request for a state check is repeated after this long.
CHECK_TIMEOUT_MS = 1_000
# A race with another entry explains one rejection of a value, and not this many.
MAX_REJECTION_COUNT = 3


class RevealGate:
    def __init__(
        self,
        log: ReplicatedLog,
        state: LedgerState,
        checker: StateChecker,
        beacons: Sequence[BeaconChain],
        wake_leader: Callable[[], None],
    ) -> None:
        self._log = log
        self._state = state
        self._checker = checker
        self._beacons = beacons
        self._wake_leader = wake_leader
        # The ledger time of the latest plan whose reveal was withheld.
        self._request_time_ms = 0
        self._has_request = asyncio.Event()
        # By the log index of each state that was hashed during a request: what it asked for.
        self._hashed_reveals: dict[int, RevealBeacon | None] = {}
        self._approved: RevealBeacon | None = None
        self._taken: RevealBeacon | None = None
        self._rejection_count = 0

    def take_confirmed_reveal(self, time_ms: int) -> RevealBeacon | None:
        """Return a confirmed reveal that is still due. The caller logs it as a plan of its own."""
        approved, self._approved = self._approved, None
        if not approved or approved != self._find_due_reveal(time_ms):
            return None
        if approved != self._taken:
            self._taken, self._rejection_count = approved, 0
        if self._rejection_count >= MAX_REJECTION_COUNT:
            raise CorruptMemoryError("the ledger keeps rejecting this replica's beacon value")
        return approved

    def withhold_reveals(self, commands: Sequence[Command], time_ms: int) -> list[Command]:
        """Return the other commands, and have a withheld reveal confirmed."""
        allowed: list[Command] = [item for item in commands if not isinstance(item, RevealBeacon)]
        if len(allowed) < len(commands):
            self._request_time_ms = time_ms
            self._has_request.set()
        return allowed

    def observe_entry(self, outcome: Outcome) -> None:
        """The checker has just hashed this very state, so its confirmation covers the answer."""
        self._rejection_count += bool(outcome.rejection and outcome.command == self._taken)
        capture, log_index = self._checker.latest, self._state.log_index
        if self._has_request.is_set() and capture and capture.check.log_index == log_index:
            # An empty entry carries no time, so the state's own time may be too early.
            self._hashed_reveals[log_index] = self._find_due_reveal(self._request_time_ms)

    async def run(self) -> NoReturn:
        while True:
            await self._has_request.wait()
            with suppress(UnavailableError):
                await self._confirm_reveal()
            self._has_request.clear()
            self._hashed_reveals.clear()

    async def _confirm_reveal(self) -> None:
        """The checker stops this replica if its state differs. A timeout confirms nothing."""
        checker = self._checker
        # Any later confirmation serves too, so slow commits only delay the reveal.
        while checker.confirmed_index not in self._hashed_reveals:
            self._log.propose([b""], self._log.term)
            await checker.changes.wait_until(
                lambda: checker.confirmed_index in self._hashed_reveals, CHECK_TIMEOUT_MS
            )
        self._approved = self._hashed_reveals[checker.confirmed_index]
        self._wake_leader()

    def _find_due_reveal(self, time_ms: int) -> RevealBeacon | None:
        state = self._state
        planning = version2 if state.rules.draws_at_acceptance else version1
        if planning.needs_beacon(state, time_ms):
            with suppress(ConfigurationError):  # The planner reports a missing chain.
                position = state.audits.beacon_position + 1
                return RevealBeacon(compute_beacon_value(state, self._beacons, position))
        return None
