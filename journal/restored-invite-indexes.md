# `invite` repeated an index after a restore

**Found by** a reading of the documents, which admitted it, by a model that had not written the code.

**Symptom.** After the whole run directory was restored, `invite` gave out the index of an unredeemed invite again. One of the two volunteers
could not enroll, and `revoke` of one barred the other.

**Cause.** Invites are signed offline, so only the restored counters knew of it.

**Fix.** The counter jumps by 100,000 to 10 million if both of its files are copies, or if the ledger has a higher index. A file is a copy if its
inode or change time differs from the recorded one. The size is random, because one backup can be restored twice: two batches of 600 then meet with
a probability of about 1 in 8,000. A copy of `owner/` alone, which is the documented way to keep it offline, causes no jump.

I first argued that no jump has a bound, and that random indexes break `slot_count`. The bound only has to exceed the invites since
the backup, and indexes stay consecutive after the jump. Logging each invite was rejected: it needs a running cluster, and a restore
of the nodes loses that record too.

**What failed.** The first version jumped to a multiple of 1,000 in every run. An independent test of the fix, by a model that had not written
the code, ran `chmod -R` between two invites: with `shard_count = 4` the indexes were 0, 1, 672,000 and 672,001, and half of the text was never read.
The decoder now jumps by a multiple of `shard_count`. Llama hosts beyond `slot_count` read another shuffle, so every jump would repeat
windows within a pass, and a plug-in may use the index in any way. A harmless copy cannot be told from a restore, and silently training on other data is
worse than a refused enrollment. So the jump is undone for those programs, and the bug stays open there.

Another test saw a jump after a plain upgrade from 0.1.0, which recorded no identity. Counting such a directory as the original made a restored
backup of an earlier release repeat an index, as a third test showed. The jump is the smaller harm, so it stays, and the changelog names it.

**A count outside the run directory.** The jump left Llama runs, plug-ins and snapshots open. `invite` now also writes its count to the user's
state directory, by run id, and the highest count wins. That is exact, so it changes no host's data. It fails only if that directory is lost or rolled back too.
Then nothing that the command can read depends on the lost invites, so only a jump could help, and that case stays open.

**Tests.** `tests/owner/test_restore_limits.py`.

**Cost.** Moving a decoder run's directory also causes a jump. A snapshot of the file system restores inodes and change times, so only the ledger
can show its rollback; the manual gives a `touch` for it.

**A count on the replicas.** The two open cases lose only the owner's computer, and the cluster usually survives that. `invite` now exchanges a signed count with every replica that answers,
before and after it signs, and the highest one wins. A replica keeps it in a file, so the ledger and its rules are unchanged, and no quorum is needed.
The test is `test_invite_continues_from_the_count_that_the_replicas_keep`. On real processes, two copies of a Llama run's directory continued exactly, after a kill of all nodes and with one replica suspended. It costs two requests per replica, and 3 s per command while one of them is silent. Offline, the command works as before.

| Rejected | Why |
|---|---|
| An order that logs the count | Each invite would supersede the owner's unsubmitted order files |
| A second index for the loser of a collision | `revoke` of the index in the owner's CSV file would still bar the wrong volunteer |
| Llama indexes from the top of `slot_count` downwards | They meet the lost ones as soon as the shuffle is full, and two restores of one backup repeat them |

**No fix exists** if the last `invite` reached no replica, or if those replicas are restored or unreachable too. The command then reads the same bytes whether or not invites were lost.
A harmless copy of a Llama run must get exactly the remaining indexes of its shuffle, and in the other history one of those is taken. A snapshot looks like no copy at all.

A replacement replica gets the count [only from the next `invite`](invite-count-of-a-replacement.md).

An independent test of this fix found a regression. Two computers with one decoder run had had separate ranges since the copy's jump. Both now continued from one count, so 600 of 600 indexes
repeated when one was offline or both invited at once. A higher count proves that another copy exists, so it causes the jump too (`test_two_computers_keep_separate_ranges_of_invite_indexes`).

That test also found that `revoke` called a lost invite never issued, and that `hand-over` passed the old count on. Both now ask the replicas (`test_commands_know_the_invites_of_another_computer`).

Two directories that invite at the same moment [reserve their indexes](concurrent-invites.md).
