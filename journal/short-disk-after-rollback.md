# Space that a short disk could not get back

Both were known from reading, and the tests reproduce them.

**Abandoned uploads.** A rollback left them in each round's file until finality. On a disk that was full up to its reserve, the recomputed rounds
had no room: the test's uploads were refused. While a member has no space for a new round, it now rewrites such files without the uploads of former
bases. It keeps struck and pending updates, and those of a base that it does not know, since it may lag behind. With enough space it does not rewrite them.

**Containers.** Aggregators that share a volume under different host names did not see each other's reservations. On Linux, the name of a file
system now has the kernel's boot id instead of the host name. A sandbox with its own kernel still hides its neighbours.

**Tests.** `tests/aggregator/test_short_disks.py`.
