# Readers stalled the run after each conviction

Found by comparing `scenarios/fleet.toml` (600 hosts, 3,000 readers) on df44774 and a9076b9, alternately, on an idle machine
with 32 cores. A fix of 0.3.0 had caused it; no release had it.

| Commit | Goodput | Longest round, s | p99 of a certificate's read, s |
|---|---|---|---|
| df44774 | 0.987, 0.979, 0.985 | 4.3, 4.4, 4.4 | 0.07, 0.09, 0.06 |
| a9076b9 | 0.887, 0.932 | 15.0, 11.2 | 14.0, 11.4 |

The third run of a9076b9 was cut off by the comparison's time limit. No run had a violation.

## Cause

After a conviction, a replica scans the final rounds for voided passes. So that a list of rounds never overstates
`reexecuted_count` meanwhile, each such request decoded and recounted its own rounds: up to 100, of 600 contributions each.
These requests slowed the scan, which let more of them arrive before it ended.

The first guesses, the hosts' reads of exclusions and clients that crowd on one replica, were wrong: the replicas' load was even.
A profile of the seconds after a conviction showed `list_rounds` and `load_details`.

## Fix

The scan and all readers share one recount of each round, until the next conviction. Replies stay exact, and a host that lists
two rounds still does not wait for the whole scan.

## Test

`test_readers_share_one_recount_of_each_round_per_conviction` in `tests/replica/test_read_services.py` counts the loads.
[The cost of the fixes](cost-of-fixes.md) has the repeated comparison.
