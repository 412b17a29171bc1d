"""Tells an owner what an audit policy lets through, and which setting limits the pace."""

from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import ReasonCode, RowSet
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage, Policy


def describe_assurance(policy: AuditPolicy) -> str:
    if policy.sample_ppm == MILLION:
        return (
            "Every contribution is re-executed before it is final (audit_rate = 1), so a fake "
            "gets through only if its auditors collude with its host."
        )
    rate = policy.sample_ppm / MILLION
    count = (
        f"up to {round((1 - rate) / rate, 1):g} fakes on average" if rate else "any number of fakes"
    )
    return (
        f"With audit_rate = {rate:g}, a fake escapes the sample {1 - rate:.0%} of the time, and "
        f"one key can finalize {count} before it is caught. Only screens hinder a backdoor."
    )


def describe_demand(policy: Policy) -> str:
    """Return how many audits the scheduled pace needs, and which settings ask for them."""
    audits = policy.audit
    rate, repeat_rate = audits.sample_ppm / MILLION, audits.repeat_ppm / MILLION
    parts = [f"{100 * rate * (1 + repeat_rate):.0f} for audit_rate and repeat_rate"]
    if rate < 1 and audits.coverage is not Coverage.NONE:
        # The open round and the one that waits for its last audits cover nothing.
        round_count = max(1, policy.history_bound - 2)
        if audits.coverage is Coverage.BLOCK:
            round_count = min(round_count, audits.coverage_rounds)
        count = 100 * (1 - rate) * (1 + repeat_rate) / round_count
        parts.append(f'up to {count:.0f} for coverage = "{audits.coverage}"')
    screens = f", plus screen_count = {audits.screen_count} in all" if rate < 1 else ""
    return f"Audits per round and 100 hosts that full pace needs: {' and '.join(parts)}{screens}."


def find_pace_limit(state: LedgerState, time_ms: int) -> str | None:
    """Return the setting that holds the run near the backlog bound or at the history bound."""
    policy, audits, oldest = state.policy, state.audits.policy, state.oldest_round
    if count_backlog_rounds(state) >= max(2, policy.backlog_bound - 1):
        return f"the auditors cannot keep up with audit_rate = {audits.sample_ppm / MILLION:g}"
    if oldest is None or len(state.rounds) < policy.history_bound:
        return None
    blocker = find_finality_blocker(state, oldest, time_ms)
    if blocker and blocker.code == "window":
        return f"window_seconds is too long for history_bound = {policy.history_bound}"
    if blocker is None or blocker.code not in ("audits", "coverage", "passes"):
        return None
    reasons = state.table.contributions["audit_reason"][state.table.list_members(RowSet.REQUIRED)]
    if blocker.code == "coverage" or ReasonCode.COVERAGE.value in reasons:
        return f'the auditors cannot keep up with coverage = "{oldest.audits.policy.coverage}"'
    return f"the auditors cannot keep up with audit_rate = {audits.sample_ppm / MILLION:g}"
