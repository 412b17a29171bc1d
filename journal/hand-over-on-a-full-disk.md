# A volunteer with a full state directory exited at a hand-over

**Found** by an independent test of clients, by a model that had not written the code. `join` carried on with a full disk, as
documented, but exited with 1 when the run was handed over.

**Cause.** It must store the successor's key file, and deleted the old run's weights only afterwards. A failed write was final.

**Fix.** It deletes those weights first. If the write still fails, it reports that and tries again until there is room.

**Not covered.** If the owner replaces a successor and that deletion frees too little, `join` still exits with the write's error.

**Test.** `test_hand_over_frees_a_full_state_directory_or_waits` in `tests/client/test_succession.py`.
