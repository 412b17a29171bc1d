# A single replica dropped damaged last entries

Found by an independent review of the known limits, by a model that had not written the code.

## How it showed

A run with one replica confirmed a request and stopped within 2 s. One bit of that entry changed on disk. The next start took it
for a torn write, dropped it and carried on, without a message.

## Cause

Only a later synced write shows that a batch was complete. The anchor was such a write, but followed at most every 2 s.

## Fix

A single replica writes its anchor after each batch, and commits the batch only then. A start that lacks the anchored entry refuses.
One copy cannot repair the damage, so the operator restores the log or accepts the loss by deleting `log/anchor`.

Two traps:

- Recovery truncated the segment *before* the comparison with the anchor, so one wrong read destroyed the entries for good. It now
  refuses first.
- A failed write of the anchor cannot count as a failed write of the log. That retry begins by truncating the batch, and the anchor
  may be durable although its write failed. A crash at that moment would refuse a healthy log. Only the anchor is written again.

## Cost

With one replica, each commit needs two more syncs and a rename. The median of 300 commits of one entry, on the ext4 disk of an overloaded
machine, alternating: 2.3, 1.3 and 3.9 ms before; 10.1, 12.8 and 14.9 ms after. Runs with more replicas are unchanged.

## Tests

`test_single_replica_drops_no_entry_that_it_has_just_confirmed` and `test_single_replica_starts_after_failed_writes_and_power_cuts`
in `tests/consensus/test_forks.py`.
