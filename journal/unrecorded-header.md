# With a full state directory, a plug-in's host equivocated

**Found** by an independent test of clients, by a model that had not written the code. A plug-in's result
varied between processes, the state directory was full, and the host was restarted during its upload. It
signed a second header for the slot, and was convicted.

**Cause.** `SigningHistory` ignored a failed write, so that a volunteer would keep working.

**Fix.** A plug-in's host signs only a header that is durable. Otherwise it reports the file and the
error, and tries again after a round length or in the next round.

**Cost.** Such a host contributes nothing while its state directory is full or read-only. Built-in programs
keep no history and are not affected.

**Test.** `test_header_that_cannot_be_recorded_is_not_signed` in `tests/client/test_signing_history.py`.
