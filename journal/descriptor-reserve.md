# Non-final rounds took every file descriptor

**Found** by an independent test of the servers' limits, by a model that had not written the code. With 40 stripes and a hard limit of 1,024 open files, all aggregators ran out in the
13th non-final round. Closing a segment needs a further file, so no round committed again.

**Cause.** Each stripe keeps two descriptors per non-final round, and nothing budgeted them. Clients and peers could take seven eighths of the limit.

**Fix.** An aggregator reserves `2 * stripes * (history_bound + 1) + 128` descriptors besides the peers' eighth, and clients get only the rest. If fewer than 64 remain, it refuses to start and
names the limit that it needs. If a move raises the need later, it lowers its connections, and reports `open_files` if that is not enough.

**Rejected.** Closing idle segments: the kernel may report a failed write-back only to a descriptor that was open at the time, and a segment is renamed and replaced while it is read.

**Test.** `tests/aggregator/test_descriptors.py`.
