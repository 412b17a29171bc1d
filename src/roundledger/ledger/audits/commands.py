"""The part of the transition that applies the entries about audits."""

from typing import assert_never

from roundledger.ledger.audits import assignment, pending, selection
from roundledger.ledger.state import LedgerState
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason

AuditCommand = (
    entries.RevealBeacon | entries.RecordScreens | entries.AssignAudits | entries.RecordPasses
)


def apply_audit_command(state: LedgerState, command: AuditCommand) -> None:
    match command:
        case entries.RevealBeacon(value):
            selection.reveal_beacon(state, value)
        case entries.RecordScreens(seal_index, host_indexes):
            selection.record_screens(state, seal_index, host_indexes)
        case entries.AssignAudits(capacity_changes, coverage, best_effort):
            selection.select_targets(state, coverage, AuditReason.COVERAGE)
            selection.select_targets(state, best_effort, AuditReason.BEST_EFFORT)
            assignment.assign_audits(state, capacity_changes)
        case entries.RecordPasses(passes):
            pending.record_passes(state, passes)
        case _:
            assert_never(command)
