# A removal that a restored ledger had lost could not be repeated

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The replicas were restored from before a `data remove` of a text. `data exclude --document`, `data remove` and `export` then failed for good,
because the aggregators had erased chunks that the ledger did not list.

**Cause.** Only the ledger kept the digests of those chunks, which a removal order and the text's Merkle root need.

**Fix.** `data remove` also keeps them in `owner/`, and takes them from there. The search for a document treats such a chunk as erased only if the
servers refuse it, because a restore of all nodes brings it back. It then adds the chunk to the exclusion, since no round could read it.

**Test.** `tests/owner/test_lost_removals.py`. It costs one small file per removal.
