# A rollback made a healthy leader report a wrong value

**Found** by an independent test of this release's fixes, by a model that had not written the code. With slow followers, a conviction made the leader log
`refusing to log a wrong entry: no majority reported the commit`, count a failed check and give up its term, in 2 of 3 runs of 19 rollbacks. No memory had changed.

**Cause.** The leader now waits up to 1 s for a peer to repeat its draws. It checked the plan's other entries after that wait, against reports from which a rollback had removed the seal.

**Fix.** The leader checks a plan before the wait. Afterwards it encodes the plan again, and repeats the check only if the bytes differ. The transition rejects a stale commit, as it does when a verdict is in flight.

**Rejected.** Logging the draws as a plan of their own, which would change the order of a plan's entries.

**Cost.** Each plan is encoded twice instead of once, and still checked once. It was not timed.

**Test.** `test_reports_that_change_during_a_confirmation_are_no_wrong_value` in `tests/replica/test_shared_values.py`.
