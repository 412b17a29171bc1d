# A watcher dropped samples silently, or never finished them

**Found by** an independent test of verification, by a model that had not written the code.

**How it showed.** `watch --round 0 --once --samples 6` of 14 rounds with six hosts found no fake in round 2, and runs of 125 and 150 rounds got five samples each. On a machine that needs more than a round
per sample, `--once` was still running 90 rounds later.

**Cause.** Samples were drawn only in the last batch of entries, into a queue of four rounds. `--once` waited for that queue to empty while it kept following the ledger.

**Fix.** Every commit after the starting round is sampled. `--once` fixes its end at the start, and executes a batch's samples before it saves its position, so an interrupted or failed command repeats them.
A sample that fails gives 5, unless its data was removed or its base is not a final checkpoint. A following watcher prefers the last four rounds, keeps a bounded backlog, and counts what it drops.

Sampling old rounds brought a trap: a fake that the run had already rolled back would have set status 3 for a clean lineage. Struck work is now skipped. For the same reason, the report of a fake that was
struck before its round became final ends; before, it could repeat for good.

**Cost.** `--round 0 --once` takes one execution per round. `--samples 0` avoids that.

**Tests.** `test_once_samples_every_round_or_fails`, `test_once_ends_where_the_ledger_ended_at_its_start` and `test_late_watcher_samples_every_round_and_no_struck_work` in `tests/watch`.
