# A lagging aggregator answered `stored` for an accepted upload

**Found** three times by an independent check of clients' histories, by a model that had not written the code. One aggregator
answered `accepted`, and a later repeat got `stored` from another. A retry is documented to return the present status, and `stored`
says that the round may still close without the upload.

**Cause.** `stored` was judged on the member's own copy of the ledger, which may be 2 s old. The project's checker compares a reply
with the state at the reply's own log index, so it saw nothing. `superseded` had the same fault after a substitute's conviction.

**Fix.** Both answers follow a read barrier, as most refusals already did.

A barrier only for repeats was rejected. A member that missed the first write cannot tell a repeat from a first upload, so every peer
would have to report what it held before, and one that has lost its disk would not know.

**Cost.** A reply of `stored` takes one more round trip to the leader, which concurrent uploads share. That affects every stripe
of an update but the last, which waits for its acceptance anyway. Without a leader the reply is `unavailable`; the stripe is stored all the same.

**Tests.** `test_a_lagging_member_does_not_call_an_accepted_upload_stored` and `..._superseded` in `tests/aggregator/test_stale_views.py`.
