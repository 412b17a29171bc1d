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
That costs a second copy on the mirror. The test is `test_a_successor_with_the_same_data_needs_another_mirror`.

An independent test of that fix passed the same URL with its host in upper case, because the check compared strings. It now compares the URLs as the HTTP client
normalizes them (`tests/owner/test_parent_mirror.py`). It cannot recognize a second name of the same host.

**Runs that share one already** cannot change it, because it is in their signed manifests. `data remove` now follows the hand-overs in both directions. It refuses while a run with the same
dataset and mirror has not excluded the data, or has a round before that exclusion that is not final. It does not wait for that run's removal, or neither could go first.
That costs a few requests per linked run, and a timeout for a silent one. The test is `tests/integration/llama/test_shared_mirror.py`.

**Open.** A run that is down looks like one that is gone for good, which must not prevent a takedown. A run that `init --from` created is unknown to its parent, and its parent can be a stranger's.
The owner erases the mirror with other tools, so nothing else can refuse. Those cases have only a note, and `test_a_removal_waits_for_a_run_that_is_down` is expected to fail.

**Later.** The project's list of known issues noted that a closing statement now tells a run that is gone from one that is down. `data remove` skips the closed ancestors, and refuses while any other linked run
is silent, unless the owner passes `--skip-related-runs`. It also follows a successor that was restored. `test_a_removal_waits_for_a_run_that_is_down` now passes. Runs that no hand-over links stay unknown.
