# Aggregators anchored themselves to a ledger that they rejected

**Found** by an independent check of the recovery cases, by a model that had not written the code. The replicas were restored and each
`ledger.anchor` deleted, although rounds had become final since the backup. The aggregators rightly advised the original directories.
With those back, every node reported `ledger_forked` and gave the same advice.

**Cause.** The follower stored an anchor from the shorter ledger, while `LedgerGuard` rejected that ledger.

**Fix.** A node without a stored anchor keeps its first one in memory: an aggregator until all its members have checked the history,
and a referee until it applies a commit, which needs the aggregators. If the ledger lacks that anchor earlier, the node restarts itself.

**A first version** set no anchor at all until then, and only on aggregators. A running node then applied one history's entries to the
other's state, and the referee still stayed out, which stopped finality.

**Cost.** A new referee does not notice a restore that happens before it has seen a commit.

**Test.** `test_followers_return_to_the_latest_ledger_from_a_rejected_one` in `tests/client/test_restores.py`.

## That ledger confirmed an order

An independent test of this fix had `revoke` confirmed while every aggregator rejected the ledger, and lost it with the original directories.
A poll without an anchor counted as acceptance. It now counts only once that aggregator has checked the history, so a cold start
also waits for that check. The test is `test_ledger_that_aggregators_without_anchors_reject_confirms_no_order`.
