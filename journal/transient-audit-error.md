# One transient error convicted an honest auditor

**Found** by reading the documents and the history: release 0.1.0 executed a slot again before it
challenged, and commit fca3159 dropped that in version 2 runs to shorten the time to a verdict.

**Cause.** A false challenge convicts its signer, and the auditor challenged at its first mismatch. A
pardon can undo the ban, but that needs the owner, and the rollback of the key's rounds stays.

**Fix.** An auditor challenges only with a result that it computed twice. If the second execution
matches the header, it passes. If all three differ, it stays silent and reports the fault.

**Cost.** The challenge of a real fake comes one execution later. Passes cost nothing more.

**Test.** `test_one_transient_error_convicts_no_auditor` in `tests/client/test_wrong_duties.py`.
