"""Chooses the audit planner for a ledger's version."""

from collections.abc import Sequence

from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.base import AuditPlanner
from roundledger.planning.audits.version1 import SealDrawPlanner
from roundledger.planning.audits.version2 import AcceptanceDrawPlanner
from roundledger.protocol.beacon import BeaconChain


def create_audit_planner(state: LedgerState, beacons: Sequence[BeaconChain]) -> AuditPlanner:
    if state.rules.draws_at_acceptance:
        return AcceptanceDrawPlanner(state, beacons)
    return SealDrawPlanner(state, beacons)
