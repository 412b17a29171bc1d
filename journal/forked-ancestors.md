# A forked ancestor blocked every download of its successor

**Found by** an independent test of verification, by a model that had not written the code, as a lead from reading.

**Symptom.** A parent's cluster is restored from an old backup and certifies other checkpoints. `export`, `fetch` and `proof` of the
successor, whose own ledger is intact, then wrote nothing, for as long as that cluster ran, and `hand-over` refused. If the restored
ledger was only shorter than the certificate in an export, the command reported an outage.

**Cause.** `fetch_ancestry` raised before the download, and compared an attested certificate as if it could be stale.

**Fix.** A lower `as_of` in an attested certificate is a fork. The commands keep the stored certificate, complete their files, print their
report and exit with 4. `fetch` does so only with `--allow-advisory`, and `hand-over` goes on with `--skip-ancestors`. The Python API
still raises, unless `AncestorSources.allows_fork` is set.

**Test.** `test_forked_ancestor_is_reported_after_the_files_are_complete`. There is no cost.
