# A successor's shards replaced its parent's on the mirror

**Found by** an independent test of clients and connectors, by a model that had not written the code.

**Symptom.** After a hand-over with other data, the documented copy to `dataset_url` overwrote the parent's only served shards. No checkpoint of
the parent could be fetched any more.

**Cause.** The draft keeps the URL, and a shard's name does not depend on its dataset.

**Fix.** `hand-over` and `init --from` refuse the URL of the parent, or of an ancestor whose certificate they have, for another dataset, before the old run ends. Names with the dataset's root
would need a new manifest, which released volunteers cannot read.

**Test.** `test_a_successor_with_other_data_needs_another_mirror`.

**An equal dataset cannot share the URL either.** An independent test of the operator's tools took a document down in the parent, and erased the mirror as documented. The successor had accepted
a contribution that read it, which nobody could audit any more, so finality stopped. The opposite order would erase data that the parent's export needs. Every ancestor's URL is now refused.
Runs that share one already cannot change it, and the owner erases a mirror by hand, so `data remove` says to remove the data in both first.
That costs a second copy on the mirror. The test is `test_a_successor_with_the_same_data_needs_another_mirror`.

An independent test of that fix passed the same URL with its host in upper case, because the check compared strings. It now compares the URLs as the HTTP client
normalizes them (`tests/owner/test_parent_mirror.py`). It cannot recognize a second name of the same host.
