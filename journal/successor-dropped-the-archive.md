# A successor had no archive if one aggregator was tuned differently

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The archive had been added to each `node.toml`, and one aggregator had another `cache_bytes`. `restore` and `hand-over` exited with 0, and the new aggregators had no archive.

**Cause.** A table was taken from the nodes only if all of them agreed on all of it. Otherwise that of the first `run.toml` stayed.

**Fix.** The draft takes the table that most nodes have, among those with the most buckets. Merging single settings was rejected, because they depend on each other, and one node's whole table is always valid.

**Test.** `test_draft_keeps_the_archive_of_aggregators_whose_tuning_differs`.
