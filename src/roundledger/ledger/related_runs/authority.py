"""Which other runs may still add to this ledger.

These checks are stricter than the transition, whose rules must stay those of stored ledgers.
"""

from roundledger.ledger.related_runs.ancestors import find_depth
from roundledger.ledger.related_runs.commands import check_related_command
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.closing import ClosingReason
from roundledger.protocol.entries import RecordClosing, RecordReport
from roundledger.protocol.manifest import compute_run_id

# Each order costs a signature check on the event loop. A run logs one per change of its servers.
MAX_REPORT_ORDER_COUNT = 1_024


def check_submitted_run(state: LedgerState, command: RecordReport | RecordClosing) -> None:
    """Raise unless a client may submit `command`. Call this before any signature check.

    Only a descendant's replicas sign its ancestry, and a restore drill has the same parent as the
    real successor. The leader therefore fetches those reports itself, from the hand-over's URLs.
    """
    if isinstance(command, RecordReport):
        run_id = compute_run_id(command.report.manifest.body)
    elif (run_id := compute_run_id(command.closing.body.certificate.manifest.body)) == state.run_id:
        return
    if find_depth(state, run_id) is None:
        raise RejectedCommandError(
            f"run {run_id.hex()} is no known ancestor; submit the nearer ones' statements first"
        )


def check_order_count(command: RecordReport | RecordClosing) -> None:
    if isinstance(command, RecordReport):
        notice = command.report.notice.body
        orders = notice.finalization.signed_orders if notice.finalization else ()
        count = sum(map(len, (orders, notice.key_replacements, notice.additions, notice.removals)))
        if count > MAX_REPORT_ORDER_COUNT:
            raise RejectedCommandError(
                f"the report lists {count} orders; the limit is {MAX_REPORT_ORDER_COUNT}"
            )


def check_new_related_command(state: LedgerState, command: RecordReport | RecordClosing) -> None:
    """Like `check_related_command`, but the keys of a closed ancestor add nothing.

    A restored run is the exception, because volunteers keep reports of its lost entries.
    """
    check_order_count(command)
    check_related_command(state, command)
    if isinstance(command, RecordClosing):
        return
    run_id = compute_run_id(command.report.manifest.body)
    if closing := state.related.closings.get(run_id):
        is_closed = closing.body.reason is not ClosingReason.RESTORED
    else:
        depth = find_depth(state, run_id)
        is_closed = depth is not None and state.related.ancestors[depth].is_closed
    if is_closed:
        raise RejectedCommandError(f"run {run_id.hex()} is closed, so its replicas report nothing")
