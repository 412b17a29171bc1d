# `data remove` filled the disks for good

**Found** by an independent test of the core, by a model that had not written the code. The disks had the size that `plan` states for 100 rounds. After a removal
at round 60, each member stored 1,029 single updates and evicted all 73 backups, and no round opened after the 73rd.

**Cause.** The [copies of updates that read removed data](removed-data-and-archive.md) could take the space that a new round needs, and were never deleted.

**Fix.** They take only the space beyond the history bound, after a new member has copied the backups. A short disk deletes them before any backup, after verifying
the archive's blocks, which also frees the disks that 0.3.0 has filled. They return with the space, and yield it to a missing backup.
Counting them in `plan` is impossible, since nobody knows the removal in advance.

**Cost.** If the archive loses two such updates after that eviction, only the round's sum remains. Each eviction downloads its round, which can delay new ones.

The first version saved that download if the round had a backup, and restored no copy until a restart. An independent test of the servers then lost updates in both ways.
The next such test found two more. Replacements without spare space omitted the last copies of a lost block; they now verify the blocks first, and start the repair. And copies that were
skipped while the archive's volume was unmounted were never made; they now are once it returns. It also found that no scrubber read the copies; that of the backups now does.
`tests/aggregator/test_last_backups.py` shows all three.

The fix shifted the simulated schedule of `test_disk_space.py`, which required `disk_space` of member 0 just after that had measured freed space, and before the others had.
A new poll was the first guess, but removing it changed nothing. The test now requires the problem of a majority, and enough free space of a member without it.

**Tests.** The last six of `tests/aggregator/test_backup_eviction.py`.
