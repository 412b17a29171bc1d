# `restore --draft` stopped the original run

**Found by** an independent test of lineages, by a model that had not written the code.

**Symptom.** After `restore --draft` or a declined prompt, the stopped run started with `ledger_restored`, and waited for `continue`.

**Cause.** To read the nodes, `restore` marked their own data directories as copies, and started them.

**Fix.** It starts a scratch copy, and marks the originals only when it is about to sign. A copy of the replicas alone does not suffice: the aggregators would anchor themselves to the
copy's ledger, and write its entries to the archive. Their final rounds, snapshots and shards become symbolic links, so terabytes need no space, and the copies have no bucket and no retention.
Hard links were rejected, because they fail across file systems and change the time that detects a copied directory.

**What failed.** The first version linked every file above 1 MiB. With that limit at 0, the test showed that the copy appends a round's delta to its open file, and so to the original.

The next `restore` deletes the scratch directory that a killed one has left.

**Cost.** Space for the replicas' logs and the aggregators' non-final rounds and results, in the new run's directory, while the command runs.

**Test.** `test_draft_and_refusal_leave_the_stopped_nodes_as_they_are`.
