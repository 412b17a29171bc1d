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

## Test

`test_replica_whose_reads_hang_neither_serves_nor_leads` in `tests/consensus/test_failing_machines.py`.
