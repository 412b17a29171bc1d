# `restore` applied the forged entries of another party's export

**Found by** an independent test of lineages, by a model that had not written the code.

**Symptom.** One entry of an export was replaced, without any key. The owner then signed the conviction of an honest key, or lost a revocation that the backup had.

**Cause.** A ledger counted in full once its hash chain contained any source's certified link, and the longer one won. A directory's own `manifest.bin` decided whether it was a backup.

**Fix.** `select_ledger` uses another party's entries only up to the last link that a certificate confirms. A source whose chain misses its own certificate is named, and refuses the command
unless the other sources reach that link. Entries after the last certificate count only in the archive, in the nodes, and in a directory that holds the owner's key, which no forger has.

| Rejected option | Why |
|---|---|
| Verify the signatures of the uncertified entries | It misses an erased entry, and a forged re-execution |
| Sign the last link of each new backup | Backups of 0.4.0 would lose their last orders, or need the test for the key anyway. That test needs no format |

**The same mistake elsewhere.** An export's `removed-chunks.bin` and a foreign directory's `owner/` are unsigned too, and made `restore` erase those chunks for good. Both are ignored now.

**Cost.** A backup whose `owner.key` was taken out counts only up to its certificate, unless it is the first argument. The command says so.

**Tests.** `test_forged_ledger_is_named_and_erases_no_order`, `test_uncertified_entries_count_only_beside_the_key_of_the_owner`, `test_unsigned_list_of_an_export_erases_no_data`,
and the property in `tests/owner/test_restore_history.py`, whose sources include forged ones.
