# An I/O error in the history ended a replica at its start

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced in the simulator.
If `history-3` could not be listed, or its last segment could not be opened or synced, the replica exited at every start.
A running replica survives the same errors: its peers and its log can supply every record.

**Cause.** `HistoryStore` opened both record logs in its constructor, and expected only a missing file from its marker.

**Fix.** `HistoryDirectory` tries to open its log again at each use. Until then, reads go to the peers and new records stay in
memory. A marker that cannot be inspected counts as present, which costs one copy of the history.

**Cost.** As for a failure at run time, the replica writes no snapshot until the directory works again, and it logs each failed write.

**Test.** `test_replica_starts_and_serves_while_its_history_directory_fails` in `tests/replica/test_history_positions.py`.
