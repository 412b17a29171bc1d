# Replay skipped the audit draws

**Found by** an independent test of verification, by a model that had not written the code. `replay --reexecute` exited with 0 on a
ledger with a false draw, having checked 0 of 40 draws.

**Cause.** A span looks ahead for the secrets of its draws. It read the tail of its own segment file, which no
span authenticates, and it stopped after `history_bound` reveals, counting rejected ones. A draw without a
secret was skipped silently.

**Fix.** A span must end where its segment file ends, so the look-ahead reads exactly the bytes that later spans
hash. The look-ahead has no limit: it is lazy, and stops at the value that a draw needs. Every draw whose secret is in
the ledger is now checked.

The proposal was to fail on any unchecked draw of a final round. That is wrong for genuine ledgers: after
`amend keys`, the old chain's remaining secrets are never revealed, and a draw after a late challenge uses the
next round's secret. Replay counts those and prints the count (`unchecked_draw_count`).

**Tests.** `tests/verify/test_draw_coverage.py`.

**Cost.** A span with an unrevealed secret scans the rest of the ledger once. Not timed.
