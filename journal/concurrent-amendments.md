# Two `amend add-referee` wrote one directory

**Found by** an independent test of the operator's tools, by a model that had not written the code. Two concurrent commands chose the same index, so the
confirmed referee had the other command's key.

**Cause.** Each read and rewrote `peers.pem` without a lock. `amend keys` and `amend certificate` did the same with that file or `ca.pem`.

**Fix.** All three hold the lock of `owner/` meanwhile.

**Test.** `tests/cli/test_concurrent_amendments.py`.
