# A recovery acknowledged records whose only sync had failed

**Found** by an independent test of the core, by a model that had not written the code. A replica was killed between a write and its sync.
The sync of its next start failed on a full thin device, and that of the start after it succeeded. The replica then acknowledged 16,362 bytes that
were not on its disk, and two confirmed orders were lost later. An aggregator's open rounds use the same code.

**Cause.** Linux marks pages clean when their write-back fails. A handle discards its own unsynced appends for that reason, but took everything
that an earlier process wrote for synced.

**Fix.** `SegmentFile.recover` writes the last batch again, in place, before it syncs. It then scans that range again, since the kernel may have dropped
the pages meanwhile. Truncating and appending the batch was rejected: it may have been acknowledged, and a crash in between would lose it.

**Test.** `tests/storage/test_failed_write_back.py`. **Cost.** One batch is written again per open file at each start, which on a copy-on-write
file system needs free space.
