# Three gaps in the checks of exports and the search for documents

**Found by** an independent test of clients and connectors, by a model that had not written the code, as leads from reading. The tests reproduce each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The Node.js verifier exited with 0 on a successor whose parent has an advisory | It ignored `ancestors.bin` | It verifies that chain, counts its notices, and names an ancestor that it lacks | `test_advisory_of_an_ancestor_is_reported` |
| `replay` passed without a deleted sum, although any missing file must fail it | It took the round for one that 0.2.0 had pruned, and re-executed it | The `.pruned` file says whether there are sums | `test_missing_sum_is_named` |
| `data exclude --document` failed once `DIR/shards` was deleted, as a takedown asks | The search read only that directory | It downloads what is missing or damaged there | `test_a_document_is_found_without_the_local_shards` |

Without local shards, each search downloads the whole dataset.
