# An aggregator served the optimizer state of a damaged snapshot

**Found by** simulator seed 782 with `lost_run`, at commit 63074091. A bit of a snapshot had flipped before `backup` read it.

**Symptom.** The reply had another digest than the request. The client refused it, so no wrong state was stored, but the aggregator kept serving the file until its scrubber came by.

**Cause.** The optimizer state of an earlier final round was read from the snapshot's file without any check.

**Fix.** A reply with the whole object is hashed first. On a mismatch, the snapshot is checked and discarded, and the answer is `unavailable`. The seed then passes.

**What remains.** A range of a large state is still sent unchecked, and only the client's digest protects it. Checking the whole file for each range would let a one-byte request cost the hash of 900 MB.

**Test.** `test_the_optimizer_of_a_damaged_snapshot_is_not_served` in `tests/aggregator/test_step_in_place.py`.
