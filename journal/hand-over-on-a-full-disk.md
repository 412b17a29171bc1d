# A volunteer with a full state directory exited at a hand-over

**Found** by an independent test of clients, by a model that had not written the code. `join` carried on with a full disk, as
documented, but exited with 1 when the run was handed over.

**Cause.** It must store the successor's key file, and deleted the old run's weights only afterwards. A failed write was final.

**Fix.** It deletes those weights first. If the write still fails, it reports that and tries again until there is room.

The first version retried only at a hand-over, so `join` still exited if the owner replaced a successor and that deletion freed too little.
Both now share the retries (`test_replacement_of_a_successor_waits_for_disk_space`).

**Test.** `test_hand_over_frees_a_full_state_directory_or_waits` in `tests/client/test_succession.py`.
