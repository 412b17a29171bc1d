"""When the leader logs the empty entry at which every node hashes its state."""

import asyncio

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.state_checks import StateChecker

POLL_INTERVAL_MS = 250
MIN_CHECK_INTERVAL_MS = 2_000
MIN_CHECKS_PER_ROUND = 10
# The interval grows with the state, so that hashing takes a fixed share of each node's time.
STATE_BYTES_PER_INTERVAL_MS = 500


def _is_mid_round(applier: Applier) -> bool:
    """Return whether hosts are computing, so that a pause of the nodes delays nobody."""
    round_, margin_ms = applier.state.open_round, applier.state.policy.round_ms // 8
    time_ms = applier.estimate_time_ms()
    return bool(round_ and round_.opened_ms + margin_ms < time_ms < round_.deadline_ms - margin_ms)


async def request_state_checks(
    log: ReplicatedLog, applier: Applier, checker: StateChecker, max_entry_count: int
) -> None:
    """Request one only after other entries, so that an idle ledger does not grow."""
    checked_ms = get_monotonic_ms()

    def count_unchecked_entries() -> int:
        if checker.latest is None or not log.is_leader:
            return 0
        return applier.state.log_index - checker.latest.check.log_index

    def is_check_due() -> bool:
        state_bytes = len(checker.latest.payload) if checker.latest else 0
        interval_ms = max(MIN_CHECK_INTERVAL_MS, state_bytes // STATE_BYTES_PER_INTERVAL_MS)
        # Peers can copy the record of a final round only after a check.
        if checker.latest and checker.latest.final_round == applier.state.final_round:
            interval_ms = max(interval_ms, applier.state.policy.round_ms // MIN_CHECKS_PER_ROUND)
        return get_monotonic_ms() - checked_ms >= interval_ms * (1 if _is_mid_round(applier) else 2)

    while True:
        await applier.changes.wait_until(lambda: log.is_leader, None)
        has_max_count = await applier.changes.wait_until(
            lambda: count_unchecked_entries() >= max_entry_count, POLL_INTERVAL_MS
        )
        if has_max_count or (count_unchecked_entries() and is_check_due()):
            try:
                log_index, checked_ms = log.propose([b""], log.term), get_monotonic_ms()
                await applier.wait_for_index(log_index, MIN_CHECK_INTERVAL_MS)
            except UnavailableError:
                await asyncio.sleep(POLL_INTERVAL_MS / 1000)
