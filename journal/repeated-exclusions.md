# A repeated exclusion used up the run's ranges

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The upgrade asks the owner to repeat each `data exclude --document`. A run with 2,048 excluded ranges then refused every further takedown.

**Cause.** The command signed ranges that were excluded already, and the ledger counts all signed ranges towards 4,096.

**Fix.** It leaves those out, and signs nothing if none is left. The document's hash is still saved. With `--output` it keeps one range, because a script
expects the file, and an offline `--bytes` asks no replica. The ledger's rule is unchanged.

**Test.** `test_a_repeated_exclusion_signs_only_new_ranges`.
