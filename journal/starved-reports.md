# Reports of absent headers starved a watcher's true report

**Found** by an independent test of the [ranks of reports](report-queue.md), by a model that had not written the code. Five enrolled keys kept reporting a header that no round holds.
An unlisted watcher's true report was not executed in 20 round lengths, and the fake became final. 0.4.0 had no ranks, and rolled it back.

**Cause.** The referee always took the highest rank with a pending report, and each report also paused the later ranks. A report of an absent header suspends nobody, so its sender could repeat it for ever.
Within a rank, a header went first if it merely named a non-final round, so the same reports starved one about a final round.

**Fix.** Each rank has its own turn: the end of its own pause, or the arrival of its first report. A busy referee takes the earliest turn. An idle one prefers higher ranks until the earliest turn is a round length old.
Within a rank, only a header that a non-final round really holds goes first, and a false report of such a header suspends its sender.

**Rejected.** Suspending the sender of an absent header: a verdict or a rollback can overtake an honest report, and every new address or key could still repeat the attack.

**Cost.** A witness's report can wait for one execution of each lower rank.

**Test.** `test_repeated_reports_of_absent_headers_starve_no_report` in `tests/referee/test_report_queue.py`, with an idle and a busy referee.
