# An added dataset or a repeated `backup` made a run unrestorable

**Found by** an independent test of backup and restore, by a model that had not written the code.

**Symptom.** After `data add`, a `backup` that failed left a directory which no option restored. The archive restored nothing either, unless a later backup existed.
After `data discard`, a repeated `backup` kept the discarded record, and `restore` erased nine chunks that nobody had excluded.

**Cause.** `backup` stored the ledger before the datasets that it names, and `restore` needed every dataset of the newest ledger. A discard was only a deletion, which `backup` does not copy.

**Fix.**

- `backup` first copies the added shards from the run directory, then downloads objects, then the ledger, and deletes last. It still saves the ledger when the aggregators are down.
- `restore` leaves out a missing dataset that was added after the round it continues, and says so. One that this round may have read needs `--drop-added-data`.
- `data discard` writes `excluded-*.bin.discarded`. That file hides the record in every copy of `owner/` among the sources. Mirroring deletions was rejected: an old `owner/` would erase a backup's exclusions.

**The same mistake elsewhere.** `backup` truncated the entries after the certificate, and then wrote them again. A failure in between lost the orders of a paused run. It now only
appends, and reports a fork if the server contradicts a stored command.

**Cost.** `restore` reads each added dataset twice.

**Tests.** `test_backup_that_fails_after_an_addition_restores_its_earlier_round`, `test_added_dataset_that_no_source_has_is_left_out_on_request`,
`test_discarded_exclusion_stays_discarded_in_every_backup` and `test_interrupted_backup_keeps_the_uncertified_orders_of_the_previous_one`.
