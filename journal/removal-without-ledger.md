# An aggregator's list of removed chunks outlived its ledger

**Found** twice by an independent test of the operator's tools, by a model that had not written the code. In both cases, the first round that read
such a chunk never sealed, while status showed every node as active and blamed the hosts.

| Trigger | Fix |
|---|---|
| A new run with shards was installed over the node directories of a run with a removal | The list is emptied if the ledger lacks the removal and the listed chunks are intact |
| Only the replicas were restored, from before `data remove` | The bytes are gone, so the node reports `removal_lost` with the ranges to exclude again |

**Cause.** `removed-chunks.bin` names no run, and nothing compared it with the ledger.

The report alone was not enough. An exclusion applies only to rounds that have not opened, so the advice came too late for a round that had stalled.
Such a node now reports itself as rebuilding until the ledger excludes the chunks, which keeps the leader from opening a round.

A run id in the file was rejected, because the files of release 0.2.0 have none. Fetching the erased chunks from a mirror was rejected, because
the owner had ordered their removal.

**Tests.** `test_the_removals_of_an_earlier_run_hide_no_chunk` and `test_erased_chunks_that_the_ledger_lacks_are_reported`, in `tests/aggregator`.
