# A suspension that could not commit blocked two healthy replicas

Found by an independent review of [the earlier fixes](one-failing-machine.md), by a model that had not written the code.

## How it showed

The leader's writes hung while a follower was unreachable for 30 s. After the follower had returned, the two healthy replicas of
three committed nothing until the leader's disk worked again. No data was lost.

## Cause

The leader suspended a replica once a majority had *answered* during its absence. Heartbeats need no disk. `Suspend` removes its
replica from the normal quorum as soon as it is in a log, so an entry that could not commit left no quorum that excluded the broken disk.

## Fix

The leader first appends an empty entry, and appends `Suspend` at the moment when that commits. Only the time of the entry changes,
not the quorums, so safety is as before.

The earlier plan was that a leader suspends nobody while its own disk counts as failing. That misses two cases, which the new test
covers: an idle ledger attempts no write, so `Suspend` itself is the first to hang, and the broken disk can be the other follower's.

A disk that breaks in the milliseconds between the two entries still blocks the run. That equals a second failure just after a
suspension, which two remaining replicas cannot survive either.

## Cost

One more entry and one more commit before each suspension.

The randomized test of the core no longer found the planted bug `one-phase-suspend` in 2,000 seeds, against 3 in 1,000 before,
because a suspension now needs a working quorum. Only 22 suspensions occurred in 300 runs. Moving the partition at each of those found it in
4 of 2,000. A second kind of run now begins with an interrupted suspension, and finds it in 7 of 300.

## Tests

`test_two_healthy_replicas_continue_after_a_hanging_leader_missed_one_of_them` and
`test_disk_that_broke_in_an_idle_ledger_prevents_a_suspension` (8 variants) in `tests/consensus/test_failing_machines.py`. All 9 failed before.
