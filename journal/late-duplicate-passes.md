# Open: a logged pass of a fake convicts nobody if it answers no assignment

**Found by** an independent test of the servers, by a model that had not written the code, once in a load run. A scripted ledger reproduces it.

**Symptom.** A duplicate auditor's pass of a fake was logged just after the counted pass. The verdict convicted only the counted auditor.

**Cause.** The counted pass withdraws the duplicate's assignment, so `record_passes` skips the later pass. It has no effect on the contribution, but its signer
is not held liable either.

**No fix was built.** Adding such a pass to `uncounted_indexes` should do. That changes a rule of the ledger, and no independent test of it was possible any more.

**Test.** `test_duplicate_pass_that_is_logged_after_the_counted_one_convicts` in `tests/audits/test_revision.py` is expected to fail.
