# A snapshot of a lost history displaced the final one

**Found** by reading, in an independent test of the servers by a model that had not written the code, and reproduced in the simulator.

After a restore of only the replicas, an aggregator kept its snapshot of a commit that the ledger no longer had. Once that round number became final, the
snapshot counted as the final one, and the valid one was deleted. A rollback then had to replay from round 1.

**Cause.** Snapshots were dropped only when a logged rollback abandoned them, and compared with the ledger only when read.

**Fix.** A start deletes each snapshot whose round and seal are not in the ledger, after the check that the ledger extends the stored final rounds.

**Test.** `test_a_snapshot_of_a_lost_history_does_not_displace_the_final_one` in `tests/aggregator/test_recovery.py`.
