# An old `node.toml` gave up a round's only backup

**Found by** a reading of the documents, which admitted it.

**Symptom.** A `node.toml` of 0.3.0 or earlier lacks `is_archive_replicated`, which counted as true. A short disk then deleted backups although no second copy existed, and a round with a missed fake rested on one bucket.

**Cause.** The default kept the eviction for which those disks had been sized. That preferred the run's pace to data that cannot be replaced.

**Fix.** A missing key is false. Refusing to start until the owner has set it was rejected, because most disks are not short.

**Cost.** A short disk of such a run delays rounds with `backups_fill_disk`, until the owner adds a `backup_archive` or declares the archive replicated.

**Test.** `test_no_node_evicts_by_default` in `tests/aggregator/test_second_copy_settings.py`. Its predecessor asserted the opposite for the old file.
