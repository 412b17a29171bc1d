# Nodes wrote into another directory after a mount or an unmount

**Found** by an independent test of the core, by a model that had not written the code.

| Event under running nodes | Result |
|---|---|
| After a failed mount, the volumes were mounted and the replicas restarted in turn | The waiting replicas truncated their mounted logs to 0 bytes. If the first had lagged, no replica had the last final rounds |
| The volumes were unmounted lazily | The nodes went on confirming below the mount points. After the next mount, `final_round` fell from 49 to 3 and a revocation was gone |

**Cause.** `FileDisk` resolves each name from its root's path, so a process applied what it knew of one directory to another.

**Fix.** A node records the device and inode of its data directory. Every operation on a name compares them first, and an opening also
afterwards. On a difference it fails like a failing disk. The operator then restarts the node.

**What failed.** The first version restarted a node by itself if the new directory had an `identity.*`. But a start on a bare mount point leaves that file there, and
soon a copy of the run. Another independent test mounted each machine late, and later unmounted all volumes. Every node restarted on its old copy, and ten rounds
became final again with other checkpoints. Comparing devices told a mount from an unmount, but not for bind mounts within one file system. The restart was only a convenience, so it was removed.

**Cost.** One or two `stat` calls per operation on a name. A node whose directory is mounted late or deleted waits for its restart.

**Limit.** A mount within the microseconds between the check and a deletion or renaming is noticed only afterwards.

**Tests.** `tests/storage/test_pinned_disk.py` and `tests/integration/test_late_mounts.py`. Both events now lose nothing with real mounts.
