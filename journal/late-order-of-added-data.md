# A dataset was added after its shards had been deleted

This was a known issue, found by reading the code.

**Symptom.** If the owner's computer slept for a day between the upload and the order of `data add`, the ledger added a dataset that no aggregator had. Hosts could not compute until the command was repeated.

**Cause.** Only the command checked that a majority had the shards, and their lease could end after that check.

**Fix.** Before a replica proposes the order, it asks the ledger's aggregators. Each renews the lease, and then lists its shards, so none deletes them between its answer and the entry. Without a majority, the order
is refused if one lacks shards, and otherwise `unavailable`. It is no rule of the transition, so no stored ledger replays differently. A successor's first orders skip it, because its nodes start with the shards.

`data add` now takes the aggregators from the ledger too. A majority of an outdated `urls.toml` could never have passed the check.

**Cost.** One call to each aggregator per added dataset. The order waits while most aggregators are down.

**Test.** `test_no_dataset_is_added_after_the_lease_of_its_shards_has_expired`.
