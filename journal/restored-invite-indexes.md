# `invite` repeated an index after a restore (part of K25)

**Found by** a reading of the documents, which admitted it, by a model that had not written the code.

**Symptom.** After the whole run directory was restored, `invite` gave out the index of an unredeemed invite again. One of the two volunteers
could not enroll, and `revoke` of one barred the other.

**Cause.** Invites are signed offline, so only the restored counters knew of it.

**Fix.** The counter jumps by 100,000 to 10 million if both of its files are copies, or if the ledger has a higher index. A file is a copy if its
inode or change time differs from the recorded one. The size is random, because one backup can be restored twice: two batches of 600 then meet with
a probability of 1 in 9,900. A copy of `owner/` alone, which is the documented way to keep it offline, causes no jump.

I first argued that no jump has a bound, and that random indexes break `slot_count`. The bound only has to exceed the invites since
the backup, and indexes stay consecutive after the jump. Logging each invite was rejected: it needs a running cluster, and a restore
of the nodes loses that record too.

**Tests.** The first three of `tests/owner/test_restore_limits.py`.

**Cost.** Moving the run directory also causes a jump. Llama hosts on both sides of one use different shuffles, as hosts beyond `slot_count` do.
A snapshot of the file system restores inodes and change times, so nothing but the ledger can show its rollback; the manual gives a `touch` for it.
