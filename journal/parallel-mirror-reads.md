# A parallel read hid an outage of the dataset mirror

**Found** by an independent test of clients, by a model that had not written the code. The mirror was the only source, and answered
0.2% of the reads with 503. Four of four exports of two shards ended with an absent chunk.

**Cause.** The shards' jobs share one `ShardMirror`. One's success cleared `outage` while the other was asking the aggregators.

**Fix.** Each read keeps the failure that it saw. A success also ends the retry delay, so no read skips the mirror without a cause.

**Test.** `test_success_of_a_parallel_read_does_not_hide_an_outage` in `tests/client/test_shard_mirror.py`.
