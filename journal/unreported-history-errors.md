# Nothing reported a replica whose history directory failed

**Found** as a lead by an independent test of restores, by a model that had not written the code. While `history-3` could not be
written, the replica kept every new record in memory and wrote no snapshot, but `status` and the metrics showed no problem.

**Cause.** The failed write was only logged, and the disk probe writes to the root of the data directory.

**Fix.** A failed write opens the problem `history_failing`, and the next successful one ends it. The replica keeps serving.

**Test.** `test_replica_starts_and_serves_while_its_history_directory_fails` in `tests/replica/test_history_positions.py`.
