# A run with one replica could not add another

## Problem

An independent test of the replicas, by a model that had not written the code, added a replica to a run that had one, with over 1,000 entries. The new one copied the snapshot,
and then exited at every start with "the log ends at index 1025, but index 1280 was applied before".

## Cause

Whether a log is the run's only copy followed from the manifest's number of replicas, so every added replica of such a run took itself for the only one. A log that begins at a peer's
snapshot fails the check for that case. Such a learner also anchored uncommitted entries, and stopped at damage instead of repairing it.

## Fix

Only replica 0 of a manifest with one replica can hold the only copy.

**Test.** `test_single_replica_gets_a_second_one_from_its_snapshot` in `tests/replica/test_voter_changes.py`.
