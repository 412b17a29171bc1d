# `amend add-referee` reused an index after a restore

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** From a run directory that was older than an added referee, the command reported success, and no node accepted the new referee.

**Cause.** It took the next index and port from local files. The ledger logged a second order for that index, which nodes ignore.

**Fix.** The command also reads the ledger's referees, and adds their certificates to `peers.pem`. Replicas refuse another certificate or address for an added
index, which covers an order that was signed offline. The transition is unchanged.

**Test.** `test_referee_added_from_a_restored_directory_gets_a_new_index`. Without `--output`, it costs one more query.
