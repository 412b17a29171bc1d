# Non-final rounds took every file descriptor

**Found** by an independent test of the servers' limits, by a model that had not written the code. With 40 stripes and a hard limit of 1,024 open files, all aggregators ran out in the
13th non-final round. Closing a segment needs a further file, so no round committed again.

**Cause.** Each stripe kept two descriptors per non-final round, and nothing budgeted them. Clients and peers could take seven eighths of the limit.

**Fix.** A process keeps 128 segments open, divided among its stripes: those of the latest rounds. An older one is open only during a write. Reads already opened their own descriptor.
A segment is closed only after its sync, and one whose size has changed meanwhile is indexed again and repaired. Clients leave at least 384 descriptors.

**Tried first.** Reserving `2 * stripes * (history_bound + 1)` descriptors, and refusing to start with fewer. That passed the case, but 4,096 stripes needed 160,000, and a move could still exceed the limit.
Closing every segment after each write would add five system calls to each upload's commit, each of which takes the interpreter's lock again; that was not measured.

**Cost.** A write to a closed segment takes two more syncs, of the file and of its directory. With up to 7 stripes that happens only once per round after a restart; with 16, also for rounds that are
8 or more behind the latest; with over 128, for every batch. Below a limit of 3,072 open files, clients get fewer connections: 512 instead of 768 at 1,024.

**Tests.** The last two of `tests/aggregator/test_round_store.py`.
