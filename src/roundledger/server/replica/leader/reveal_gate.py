"""Withholds a beacon value until a state that a majority has confirmed asks for it too.

Even a rejected `RevealBeacon` is public, so the transition cannot protect a secret from a leader
whose own state is wrong.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from roundledger.ledger.audits.dealer import compute_beacon_value
from roundledger.ledger.state import LedgerState, decode_state
from roundledger.planning.audits import version1, version2
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Command, RevealBeacon
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.state.snapshots import StoredSnapshot
from roundledger.server.replica.state.state_checks import StateChecker

# Replicas skip some captures, so a request for a state check is repeated after this long.
CHECK_TIMEOUT_MS = 1_000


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
        self._approved: RevealBeacon | None = None

    def filter_commands(self, commands: Sequence[Command], time_ms: int) -> list[Command]:
        """Return `commands` without any unconfirmed reveal. An idle plan gets the confirmed one."""
        if self._approved and self._approved != self._find_due_reveal(self._state, time_ms):
            self._approved = None
        if self._approved and not commands:
            return [self._approved]
        allowed = [
            command
            for command in commands
            if not isinstance(command, RevealBeacon) or command == self._approved
        ]
        if len(allowed) < len(commands):
            self._request_time_ms = time_ms
            self._has_request.set()
        return allowed

    async def run(self) -> NoReturn:
        while True:
            await self._has_request.wait()
            with suppress(UnavailableError):
                await self._confirm_reveal()
            self._has_request.clear()

    async def _confirm_reveal(self) -> None:
        """The checker stops this replica if its state differs. A timeout confirms nothing."""
        checker = self._checker
        log_index = self._log.propose([b""], self._log.term)
        # Any later confirmation serves too, so slow commits only delay the reveal.
        while not await checker.changes.wait_until(
            lambda: checker.confirmed_index >= log_index, CHECK_TIMEOUT_MS
        ):
            self._log.propose([b""], self._log.term)
        stored = decode(checker.get_confirmed_payload(), StoredSnapshot)
        confirmed = decode_state(stored.encoded_state)
        # An empty entry carries no time, so the confirmed state's own time may be too early.
        self._approved = self._find_due_reveal(confirmed, self._request_time_ms)
        self._wake_leader()

    def _find_due_reveal(self, state: LedgerState, time_ms: int) -> RevealBeacon | None:
        planning = version2 if state.rules.draws_at_acceptance else version1
        if planning.needs_beacon(state, time_ms):
            with suppress(ConfigurationError):  # The planner reports a missing chain.
                position = state.audits.beacon_position + 1
                return RevealBeacon(compute_beacon_value(state, self._beacons, position))
        return None
