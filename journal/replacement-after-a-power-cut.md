# After a power cut, a replaced machine copied the whole ledger

## Problem

An independent test at scale, by a model that had not written the code, cut the power of all nodes and started one replica on an empty disk. No replica served until
that one held every entry: 55 s for 431 MB, and more with each round of the run's age.

## Cause

A peer gave out only a state that a majority had confirmed since its start. That needs a commit, which needs the cold quorum, and so the empty replica. The empty replica also asked
each peer only once, so it missed those that started a moment later.

## Fix

- A peer without a confirmed state gives its stored snapshot, which a majority confirmed before it was written. It does not while it has a conflict with another log, or lacks those entries.
- It serves the outline of entries that an earlier process knew to be committed.
- A replica that has never committed repeats the request until the peers that a majority needs have answered. It could commit nothing without them.
- It copies the entries before the snapshot only once it has rejoined. With the first three changes alone, the case still failed: after 61 s on its link of 4 Mbit/s, the replica had copied 13 MB of old entries,
  and only 10 of the 17 MB that the quorum waited for.

The wait is now that for the snapshot and the entries from the start of its segment, whatever the run's age.

**Test.** `test_replacement_after_a_power_cut_starts_from_a_stored_snapshot` in `tests/replica/test_voter_changes.py`.
