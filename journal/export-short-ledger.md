# `export` never ended at a mirror without the ledger's end

**Found by** an independent test of verification, by a model that had not written the code: 41,702 requests in 75 s.

**Cause.** The download used the reader that follows a live ledger, for which an empty page means "not yet".

**Fix.** The certificate proves that the entries exist, so an empty page is a failed attempt. It gets the session's
failover, backoff and timeout, and ends with exit status 5.

**Test.** `test_mirror_without_the_end_of_the_ledger_is_unavailable`. There is no cost.
