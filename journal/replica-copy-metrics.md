# A replaced replica counted as complete too early

The documents admitted that a replacement is ready before it has the old log. An independent test of
recovery, by a model that had not written the code, noted that the metric for the copy hid this.

`roundledger_replica_uncopied_entries` and `roundledger_replica_uncopied_rounds` were 0 from the start
of the process until it had opened its log or copied a snapshot, and all along for a replica that
receives the whole log from the leader. An operator who polled them could replace the next machine
while this one had nothing.

Both are now at least 1 until the process has stored and applied the log up to its own `Rejoin` entry.
At 0, the replica holds every entry before that one.

Readiness still does not wait for the copy, on purpose: one old entry that is lost everywhere would then
stop the run. Votes are safe meanwhile, because the replica has the outline of the whole log, and the
skipped entries are committed.

Test: `test_replica_serves_from_a_peers_snapshot_and_copies_history_behind_it`.
