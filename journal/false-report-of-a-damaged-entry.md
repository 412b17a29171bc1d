# A replica called intact log entries damaged

**Found by** an independent test of late mounts, by a model that had not written the code.

**Symptom.** With the data directories of five running replicas replaced, each logged "log entry N is damaged and no reachable replica has it" every 2 s.
Nothing was lost: after a restart on the right directories, no entry needed a repair. But the message told the operator that the ledger was gone.

**Cause.** The scrub took every `StorageError` for damage, also the refusal to open a file in a [replaced directory](replaced-data-directory.md). The peers refused their copies for the same reason.

**Fix.** Only a `DamagedRecordError` starts a repair. For another error, the scrub logs that error, which names the directory and the remedy, and reads the entry again in its next pass.
No repair is lost, because it has to open and read the same segment.

**Test.** `test_scrub_calls_no_entry_damaged_while_its_directory_is_replaced` in `tests/consensus/test_damage.py`.
