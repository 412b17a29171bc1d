# A replica without free inodes was never suspended

Found by an independent test of consensus, by a model that had not written the code.

## How it showed

One follower's volume had no free inodes for 45 s, and status showed three active replicas. After a restart of the other follower,
nothing committed. A failing or hanging `open`, `rename` or directory sync did the same. No data was lost.

## Cause

Appends to the open segment still worked. Only `log/anchor` failed, which was ignored. The first log write that needed a new file
was that of the `Rejoin` entry, when no quorum was left to suspend anybody.

## Fix

A failed or hanging write of the anchor makes the next log write replace `log/state`. If that fails too, the disk counts as failing
until it succeeds, like a full one. One failure that passes costs one small write.

## Test

`test_replica_that_can_append_but_create_no_file_is_suspended` in `tests/consensus/test_failing_machines.py`.
