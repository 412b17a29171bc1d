# A round that awaited retention was in no bucket

**Problem.** With `archive_sums`, a final round stayed on its group's disks for ten minutes. A group that lost them re-executed 600 updates per round, and lost a round with a missed fake.
The second bucket closed that only in part: one member copied the backup, nobody took over from a dead one, and a restart forgot the task.

| Option | Verdict |
|---|---|
| Copy the backup to the first bucket under its own names, and delete it after retention | Uploads every sum twice, and the group would still re-execute the round before it read the backup |
| Upload the sum under its lasting names, with an index of another name | Chosen. The archiver later finds the blocks and adds only the index. A lost group and `restore` read them at once |

The second option had been [rejected](compact-sums.md), because repair took bare blocks of a sum as proof that the updates were deleted. A round that retention keeps, and that loses one
block, would then be replaced by its sum. Bare blocks now replace a round only if none of its updates survives. The blocks of a kept round stay: deleting them would race with a member that prunes it.

**A wrong guess.** The first version uploaded only the sum. In three of four fault tests the group still re-executed the round, because its delta had missed the copy before finality. The delta now goes with the sum.

## Rounds of a rollback

A round with an abandoned commit kept its updates, because replay derives that commit. In a full-size run, one conviction thus archived 47 GB, as much as 85 other rounds.
A round that is only summed again loses updates and gains none, so the abandoned sum is the final one plus the struck updates, which the archive keeps anyway. With `archive_sums`, such a round
now becomes a sum too. So does a recomputed one, on whose abandoned commit no final update rests. The test is a count in the round's record, on which two replicas must agree.

A backup's form had followed from the ledger, so a changed setting would have misread it. Its size now tells a sum from updates. Runs without `archive_sums` keep the old rule.
