# A successor published a `--bytes` range once the parent had stopped

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** `init --from --parent-directory --skip-exclusions` accepted the parent's unchanged text.

**Cause.** `owner/` had only the range's offsets, and the bytes came from the parent's servers.

**Fix.** `data exclude` hashes each range, up to its first 64 MiB. It reads the run directory's copy of the dataset, or without `--output` the servers'.
If neither has the bytes, it says so and still signs, because a takedown must not wait for aggregators.

**Test.** `test_a_named_range_is_refused_without_the_parents_servers`.
