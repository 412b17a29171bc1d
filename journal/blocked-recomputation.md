# A recomputed round never sealed although an honest key could work

**Found by** an independent test of suspected bugs on real processes, by a model that had not written the code. In both cases the only working key was on probation.

| Symptom | Cause | Fix |
|---|---|---|
| One key that polled and never delivered blocked the round, also after `revoke` | A filter dropped the keys that await a trial as soon as any other key had a presence. Only the planner behind it knew of revocations, convictions and timeouts | The filter is gone. The planner ranks such a key after the other idle keys and before those that have timed out, and gives it only a slot that nobody works on |
| The key's correct header was refused as "proved false" | The referee had presumed that header false, and uploads treated a presumption like a verdict. Without a passer, no referee ever checked it | The upload is `unavailable` until a verdict. The referee takes the case as soon as the key is appointed to that slot again |

Neither needs a revision: the transition already accepts a verdict on a presumed header.

**Cost.** A key that awaits its trial can get a slot while other keys are merely busy. That slot then waits for the referee, at most until the substitute's timeout.

**Test.** `tests/audits/test_recomputation_progress.py`. It replaces the test of the filter.
