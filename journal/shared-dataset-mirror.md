# A successor's shards replaced its parent's on the mirror

**Found by** an independent test of clients and connectors, by a model that had not written the code.

**Symptom.** After a hand-over with other data, the documented copy to `dataset_url` overwrote the parent's only served shards. No checkpoint of
the parent could be fetched any more.

**Cause.** The draft keeps the URL, and a shard's name does not depend on its dataset.

**Fix.** `hand-over` and `init --from` refuse the URL of the parent, or of an ancestor whose certificate they have, for another dataset, before the old run ends. Names with the dataset's root
would need a new manifest, which released volunteers cannot read.

**Test.** `test_a_successor_with_other_data_needs_another_mirror`. The refusal follows the tokenization, because an equal dataset may share the URL.
