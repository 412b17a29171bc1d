# The archive could not free a disk without a free byte

**Found** by an independent test of the operator's tools, by a model that had not written the code. The disks filled during an outage of the archive, and other
files took the reserve. The archive returned and got all 69 final rounds, but no local copy was deleted, so the run waited for its operator.

**Cause.** A member replaces a round's result file before it deletes the updates, and that write needs space.

**Fix.** If the write fails, for lack of bytes or of inodes, the member deletes the updates first. The archive's copy has proved durable by then. After a crash between the
two steps, the index names a missing file, and repair copies the round from the archive.

**Test.** `test_a_returning_archive_frees_a_disk_without_a_free_byte` in `tests/aggregator/test_short_disks.py`.
