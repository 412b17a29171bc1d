# A takedown in a new successor missed the inherited datasets

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** Before any volunteer had joined a successor, `data exclude` and `data remove` exited with 0 and covered only the first dataset. The run then trained on the document's copy in an added one.

**Cause.** A successor's first orders add those datasets, and were logged only at the first enrollment or order. The search had read `/v1/takedowns` before that.

**Fix.** That endpoint logs them first. Every command that searches, adds or carries data reads it.

**Test.** `test_new_successor_lists_its_added_datasets_and_replaces_the_removals_of_its_parent`.
