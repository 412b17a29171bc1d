# A failed write of a follower's anchor was not repeated

**Found** by an independent test of the servers, by a model that had not written the code. In a paused run, the aggregators' syncs failed
for 10 s around a confirmed `revoke`. A minute later, replicas that started on an earlier backup confirmed `resume`, and the `revoke` was gone.

**Cause.** Only the next state check caused another write, and an idle ledger has none.

**Fix.** The write is repeated every second. A replica already repeated its own.

**Test.** `test_anchor_whose_write_failed_is_stored_while_the_ledger_is_idle` in `tests/replica/test_failed_mounts.py`.
