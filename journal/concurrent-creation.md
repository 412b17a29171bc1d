# A repeated `init` destroyed the shards of one that was still running

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The owner repeated a Llama's `init` or `hand-over`, and stopped the repetition. The first command exited with 0, and had signed a run whose shards were truncated in every copy.

**Cause.** Each command deleted and wrote the staged shards before it took the staging lock, and later published whatever was there.

**Fix.** A command locks the staged shards from before it deletes them until the run exists. The second one is refused.

**Test.** `test_concurrent_init_leaves_the_staged_shards_alone` in `tests/integration/llama/test_creation.py`.
