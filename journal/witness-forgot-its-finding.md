# A restarted witness cosigned the round that it had found false

**Found by** an independent test of suspected bugs on real processes, by a model that had not written the code.

**How it showed.** Aggregators doubled the optimizer's step of round 12, and the witness stopped. After a restart 40 rounds later, the servers no longer had that round's optimizer state.
The witness checked only the delta, cosigned round 12, and cleared its alert.

**Cause.** The finding was only in memory. A restart relied on finding it again, from data that the accused servers keep for a while.

**Fix.** The watcher writes `finding-*.bin` before it reports a false result or a fork, and checks nothing more of that run while the file exists. Two further ways around a finding are closed:

- A copy of the directory from before the finding lacks the file, and was still the original by its stamp. A witness now renews the stamp after it has written the file.
- A hand-over cleared the finding, so the witness cosigned the descendants of the false checkpoint. It now follows only a successor that continues an earlier round.

**Cost.** A fault of the watcher's own machine also stops it until its operator deletes the file, which the message names. If the disk refuses the file, the watcher says so and stays stopped
until its restart.

**Test.** `test_finding_survives_a_restart_and_invalidates_older_copies` in `tests/watch/test_commands.py`.
