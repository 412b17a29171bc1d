"""What the audit planners of both ledger versions share."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np

from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import AuditPhase, Integers
from roundledger.ledger.table.views import get_contribution
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits.elapsed_time import ElapsedTime
from roundledger.planning.audits.throughput import AuditThroughput
from roundledger.planning.intervals import compute_entry_spacing_ms
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.entries import Command, RecordPasses
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

KEYS_PER_BATCH_MS = 15
# Fewer hosts cause too few audits for a delay to save entries.
MIN_BATCHING_HOST_COUNT = 100
# The interval of a large fleet is the longest of these three.
BATCH_INTERVAL_MS = 50
BATCHES_PER_ROUND = 400
HOSTS_PER_DELAY_MS = 24


def find_abandoned_dispute(round_: Round) -> Blocker | None:
    """The ledger lets a dispute hold only the rounds in which its accused still takes part."""
    rows, phases = round_.table.convert_ids(round_.abandoned), round_.table.contributions["phase"]
    for row in rows[phases[rows] == AuditPhase.DISPUTED.value]:
        accused, number = get_contribution(round_.table, row).executor_index, round_.round_number
        return Blocker("dispute", f"a challenge of participant {accused} holds round {number}")
    return None


def _compute_max_delay_ms(state: LedgerState) -> int:
    fleet_delay_ms = len(state.active_hosts) // HOSTS_PER_DELAY_MS
    return max(fleet_delay_ms, state.policy.round_ms // BATCHES_PER_ROUND)


def compute_batch_interval_ms(state: LedgerState) -> int:
    """Return the spacing of entries that no verdict waits for, since each one wakes every node."""
    key_count = len(state.active_auditors)
    if len(state.active_hosts) >= MIN_BATCHING_HOST_COUNT:
        key_count = max(key_count, len(state.active_hosts))
    max_interval_ms = max(BATCH_INTERVAL_MS, _compute_max_delay_ms(state))
    interval_ms = min(max_interval_ms, key_count // KEYS_PER_BATCH_MS)
    is_batching = key_count >= MIN_BATCHING_HOST_COUNT
    return max(interval_ms, compute_entry_spacing_ms(state)) if is_batching else interval_ms


def compute_plan_interval_ms(state: LedgerState) -> int:
    """Return the spacing of even urgent draws, which lets several acceptances share an entry."""
    max_delay_ms = max(_compute_max_delay_ms(state), compute_entry_spacing_ms(state))
    return min(max_delay_ms, compute_batch_interval_ms(state))


class AuditPlanner(ABC):
    """Plans the entries about audits during one term. Times are ledger time."""

    def __init__(self, state: LedgerState, beacons: Sequence[BeaconChain]) -> None:
        # Why the latest plan lacks an entry that is due.
        self.blocker: Blocker | None = None
        self.elapsed_time = ElapsedTime()
        self._state = state
        self._get_beacon_value = partial(compute_beacon_value, state, beacons)
        # By the index of each live auditor: the capacity that each of its clones declares.
        self._capacities: dict[ParticipantIndex, list[int]] = {}
        self._throughput = AuditThroughput(state.policy.round_ms)

    def add_presence(self, presence: Presence) -> None:
        if capacity := presence.audit_capacity:
            self._capacities.setdefault(presence.participant_index, []).append(capacity)

    def remove_presence(self, presence: Presence) -> None:
        if capacity := presence.audit_capacity:
            self._capacities[presence.participant_index].remove(capacity)
            if not self._capacities[presence.participant_index]:
                del self._capacities[presence.participant_index]

    def observe_entry(self, outcome: Outcome) -> bool:
        """Return whether the entry makes another plan due."""
        self._throughput.round_ms = self._state.policy.round_ms  # The owner can amend it.
        if not isinstance(outcome.command, RecordPasses):
            return False
        self._throughput.record_passes(outcome.command, self._state.time_ms)
        return True

    def plan_commands(self, time_ms: int, is_reconnecting: bool = False) -> list[Command]:
        """While `is_reconnecting`, the auditors that the ledger lists as live stay so."""
        self.blocker, commands = None, list[Command]()
        try:
            for command in self._iterate_commands(time_ms, is_reconnecting):
                commands.append(command)
        except ConfigurationError as error:
            self.blocker = Blocker("beacon", str(error))
        return commands

    @abstractmethod
    def find_finality_blocker(self, round_: Round) -> Blocker | None:
        """Return why the leader withholds a `Finalize` entry that the ledger would apply."""

    @abstractmethod
    def iterate_deadlines_ms(self) -> Iterator[int]:
        """Yield times until which the ledger's clock should be logged."""

    @abstractmethod
    def iterate_takeovers_ms(self) -> Iterator[int]:
        """Yield times from which the referee runs audits. The clock is logged until then too."""

    @abstractmethod
    def _iterate_commands(self, time_ms: int, is_reconnecting: bool) -> Iterator[Command]: ...

    def _limit_capacities(self, time_ms: int) -> Integers:
        """In the order of `_capacities`."""
        declared = np.fromiter(map(max, self._capacities.values()), np.int64)
        return self._throughput.limit_capacities(self._capacities, declared, time_ms)


def describe_depleted_pool(ready_count: int, fleet_size: int) -> Blocker:
    return Blocker(
        "auditors", f"audits wait: only {ready_count} of the recent {fleet_size} auditors answer"
    )
