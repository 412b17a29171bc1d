"""What a ledger logs from its ancestors and successors. See journal/verdicts-of-related-runs.md.

state        what the ledger keeps of them
commands     the preconditions and effects of their reports and closing statements
ancestors    the advisories, withdrawals and counts that certificates carry
verdicts     the convictions of keys that take part in several runs
"""
