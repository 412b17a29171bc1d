"""Follows a run to its successor, and exposes a ledger that was restored."""
