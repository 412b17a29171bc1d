# Aggregators anchored themselves to a ledger that they rejected

**Found** by an independent check of the recovery cases, by a model that had not written the code. The replicas were restored and each
`ledger.anchor` deleted, although rounds had become final since the backup. The aggregators rightly advised the original directories.
With those back, every node reported `ledger_forked` and gave the same advice.

**Cause.** The follower stored an anchor from the shorter ledger, while `LedgerGuard` rejected that ledger.

**Fix.** An aggregator without an anchor sets its first one only after all its members have checked the history.

**Limit.** A referee stores no rounds, so it cannot know, and still anchors itself to the shorter ledger. That keeps only the referee
out, and its problem now says to delete its anchor.

**Test.** `test_aggregators_return_to_the_latest_ledger_after_refusing_a_shorter_one` in `tests/client/test_restores.py`.
