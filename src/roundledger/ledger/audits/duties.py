"""The audits that the state asks of auditors and of the referee."""

from collections import defaultdict
from collections.abc import Iterable

from roundledger.ledger.audits.pending import needs_referee
from roundledger.ledger.audits.selection import AUDIT_PRIORITIES
from roundledger.ledger.audits.state import Audit
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.participation import AuditTask


def _build_tasks(state: LedgerState, audits: Iterable[Audit]) -> tuple[AuditTask, ...]:
    ordered = sorted(audits, key=lambda audit: (AUDIT_PRIORITIES[audit.reason], audit.round_number))
    return tuple(
        AuditTask(
            audit.contribution_id,
            audit.reason,
            audit.signed_header,
            state.get_stripe_weights(audit.signed_header.body),
        )
        for audit in ordered
    )


def group_audit_tasks(state: LedgerState) -> dict[int, tuple[AuditTask, ...]]:
    """Return each auditor's current assignments, in order of priority."""
    queues = defaultdict(list)
    for audit in state.audits.pending.values():
        if audit.assignees and audit.assignees[-1] in state.active_auditors:
            queues[audit.assignees[-1]].append(audit)
    return {index: _build_tasks(state, audits) for index, audits in queues.items()}


def list_referee_audits(state: LedgerState) -> tuple[AuditTask, ...]:
    live_auditors, time_ms = state.audits.capacities.keys(), state.time_ms
    audits = (
        item
        for item in state.audits.pending.values()
        if needs_referee(state, item, live_auditors, time_ms)
    )
    return _build_tasks(state, audits)
