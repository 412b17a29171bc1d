# A replica whose reads hung kept its volunteers

Found by the simulator: seed 41001017 of `failing_replica`, after a fix had shifted the schedules.

## How it showed

One replica's disk hung. The others suspended it and finalized 30 more rounds, but a host that polled that replica never contributed again.

## Cause

The replica had to read committed entries from disk to apply them, and the read never ended. Only a read that *failed* made it
unavailable. It kept answering heartbeats, so it counted as caught up, and answered every poll with the same old duties. The seed has
`max_tail_bytes = 1`; with the default, it takes a replica that is 8 MiB behind.

## Fix

A read for the applier counts as failed after the same time as a hanging write, 5 s by default, until it ends. A leader then yields,
because it could plan nothing.

The first version timed only the applier's read, which a current leader serves from memory. An independent test of that change, by a
model that had not written it, hung a leader's reads and replaced a follower. The leader could never supply the old entries, kept
leading, and the run stopped at the next segment. Every read of the disk is now timed, also the scrubber's.

A hanging read does not count as a failing disk in consensus. Such a replica grants no pre-vote, and here the only healthy one needs it.

## Tests

`test_replica_whose_reads_hang_neither_serves_nor_leads` and
`test_leader_whose_reads_of_old_entries_hang_lets_another_supply_a_replacement` in `tests/consensus/test_failing_machines.py`.
