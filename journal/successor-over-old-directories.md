# A restored run on the lost run's machines opened no round

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The lost run had removed a document of an added dataset. The new node directories were extracted over the old ones, as the guide shows. Every aggregator reported `removal_lost`, and held all rounds.

**Cause.** The old `removed-chunks.bin` stayed, and names no run. An aggregator cannot tell it from the list of a removal that its own ledger has lost.

**Fix.** Each aggregator directory of a successor has an empty list, which replaces the old one. A run id in the file would not have covered the lists that exist already.

**Test.** `test_new_successor_lists_its_added_datasets_and_replaces_the_removals_of_its_parent`.
