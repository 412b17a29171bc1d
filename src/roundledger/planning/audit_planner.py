"""The leader's decisions about audits during one term."""

from collections.abc import Iterator, Sequence

from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits import needs_beacon, plan_audits
from roundledger.planning.throughput import AuditThroughput
from roundledger.protocol import entries
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.errors import ConfigurationError


class AuditPlanner:
    def __init__(self, state: LedgerState, beacons: Sequence[BeaconChain]) -> None:
        # Why the latest plan lacks an entry that is due.
        self.blocker: Blocker | None = None
        self._state = state
        self._beacons = {beacon.commitment: beacon for beacon in beacons}
        self._presences: dict[Presence, None] = {}
        self._throughput = AuditThroughput(state.policy.round_ms)

    def add_presence(self, presence: Presence) -> None:
        if presence.audit_capacity:
            self._presences[presence] = None

    def remove_presence(self, presence: Presence) -> None:
        self._presences.pop(presence, None)

    def observe_entry(self, outcome: Outcome) -> bool:
        """Return whether the entry makes another plan due."""
        if not isinstance(outcome.command, entries.RecordPasses):
            return False
        self._throughput.record_passes(outcome.command, self._state.time_ms)
        return True

    def plan_commands(self, time_ms: int, is_reconnecting: bool) -> Iterator[entries.Command]:
        """While `is_reconnecting`, the auditors that the ledger lists as live stay so."""
        self.blocker = None
        if needs_beacon(self._state, time_ms):
            try:
                yield entries.RevealBeacon(self._compute_beacon_value())
            except ConfigurationError as error:
                self.blocker = Blocker("beacon", str(error))
        capacities = {item.participant_index: item.audit_capacity for item in self._presences}
        capacities = self._throughput.limit_capacities(capacities, time_ms)
        if is_reconnecting:
            for index, capacity in self._state.audits.capacities.items():
                capacities[index] = max(capacity, capacities.get(index, 0))
        if audits := plan_audits(self._state, time_ms, capacities):
            yield audits

    def find_finality_blocker(self, round_: Round) -> Blocker | None:
        """Return why the leader withholds a `Finalize` entry that the ledger would apply."""
        return None

    def iterate_deadlines_ms(self) -> Iterator[int]:
        return (audit.deadline_ms for audit in self._state.audits.pending.values())

    def _compute_beacon_value(self) -> bytes:
        commitment = self._state.audits.beacon_commitment
        if commitment not in self._beacons:
            raise ConfigurationError(f"the leader lacks the beacon chain {commitment.hex()}")
        return self._beacons[commitment].compute_value(self._state.audits.beacon_position + 1)
