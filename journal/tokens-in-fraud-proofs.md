# A Llama's fraud proof held the training tokens

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** A proof about the embedding's gradient had all tokens of its step, and they stayed in the ledger after `data remove`.

**Cause.** `Graph.exposes_data` covered the operation that reads data and its direct readers. The Llama first copies the tokens into two columns.

**Fix.** A value that is computed from data alone counts as data. A flag on the operation was rejected, because every plug-in would have to set it. No digest changes. Such a dispute is decided by re-execution.
Activations also depend on the weights, and stay in proofs: they leak about the text as updates do.

**Test.** `test_every_operation_that_reads_a_copy_of_the_tokens_exposes_data` in `tests/integration/llama/test_disputes.py`.
