# A failed mount at the first upgraded start begins a second ledger (open)

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced on real processes with a run of 0.2.0.

| Empty data directories | Result |
|---|---|
| The replicas' | The aggregators refused the new ledger, and `pause` failed |
| Every node's | The new ledger confirmed `pause`, which the genuine one lacks |

With their directories back, the replicas refused to start until `origin.*` was deleted, as their error says. No final round was lost.

**Why no fix was built.** Earlier releases record no start in a node directory. These nodes therefore look like those of a run that was
created but never started, which must start. Asking the operator would be one more upgrade step, so the changelog has that step.

**Test.** `test_failed_mount_at_the_first_upgraded_start_begins_no_second_ledger` in `tests/replica/test_failed_mounts.py` is expected to fail.
