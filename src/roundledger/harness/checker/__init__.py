"""Checks a load test's history against docs/promises.md.

It was written from the documented promises and API, and shares no logic with the ledger or the
nodes, so that a bug in them cannot hide itself.
"""

from roundledger.harness.checker.history_check import check_history
from roundledger.harness.checker.violations import Check, Violation

__all__ = ["Check", "Violation", "check_history"]
