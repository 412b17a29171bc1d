# A timeout or a lost object pruned a round that retention keeps

**Found by** an independent test of storage, by a model that had not written the code.

**Symptom.** With `archive_sums`, a member copied a final round while its peers were paused. It stored the round's sum instead, and published that as the archive's index. The other
members and their replacements followed, so the updates of a sampled round were gone. The loss of a small round's only archived block did the same, although a re-execution restores it.

**Cause.** The sum is archived at finality. `FinalRoundRepairer._copy_content` adopted those bare blocks whenever it had fetched no update, whatever the reason, and without any of retention's conditions.

| Option | Verdict |
|---|---|
| Treat a timeout as an outage, and adopt the sum once a conclusive set of peers lacks the updates | That set counts the member's own wiped disk, and the lost block would still prune its round |
| Adopt it if retention will prune the round later | A waiting round can still get an advisory or an exclusion, and its updates are promised until then |
| Adopt it only if retention would prune the round now | Chosen. A timeout then needs no case of its own, because it leads only to a deletion that is due anyway |

Otherwise the member copies the sum as its backup, from which it derives the weights, and the round stays incomplete until it is copied, re-executed or due.

**Cost.** After a group has lost every disk, the referee re-executes the waiting rounds at bulk priority until retention is due, and `export` waits for them. New rounds do not.
`test_a_lost_group_rebuilds_a_round_that_awaits_retention` had required the early pruning. It now requires progress without any referee, and the pruning at its time.

**Tests.** In `tests/aggregator/test_archived_sums.py`: `test_only_retention_replaces_updates_by_their_sum`, with three faults in a sampled and in a waiting round, and
`test_the_archived_sum_backs_up_a_kept_round_with_a_lost_fake`. All seven failed before.
