# Replacing a slow leader and an empty replica

## A slow leader

A leader that was five times slower, or 100 ms further away, answered every heartbeat in time and kept
leading, for a goodput of 0.81 to 0.87.

The leader now compares its round trip to a majority with every other replica's, and hands over to the
best. Followers measure only on request, because constant pings between all pairs would double the idle
traffic. A CPU benchmark in each process was rejected: it misses distance, and the simulator cannot
repeat it.

`scenarios/slow-leader.toml`, with and without handovers side by side on a 32-core machine whose load
average was 50 to 70:

| | Goodput |
|---|---|
| No handover | 0.909, 0.903, 0.898 |
| A margin of 15 ms, one earlier run | 0.980 |
| A margin of 40 ms | 0.975, 0.984, 0.981 |

With 15 ms, a healthy leader at 22 to 25 ms handed over three times in two minutes. Each needless
handover lengthens the next minimum tenure, and so can delay one that matters. What remains lost is
mostly the two to three seconds of detection, in a run of only 28 rounds.

A first comparison on eight-core machines showed nothing: 0.84 to 0.92 with handovers, and 0.81 to 0.91
without. Rounds were slow there outside the faults too.

That margin was still too small. In `fleet.toml` on 12 busy cores, ledger time stopped for a third of a second about ten times
in 100 rounds. We suspected the garbage collector, but no loop stalled for over 100 ms: the leader was handing over. One slow
probe and the second of samples after it fit inside a round's burst of uploads. Three slow probes in a row left 3 handovers
in 26 rounds, at 52 to 71 ms. The margin is therefore now 40 ms plus 1 ms per 15 hosts. `slow-leader.toml` then
handed over exactly twice, and scored 0.979.

## An empty replica

After 9,000 rounds, a wiped machine needed 145 s to count again, because its replica copied and applied
the whole log. Applying such a log takes 140 s by itself, so faster copying could not help.

The replica now takes a peer's confirmed snapshot and begins its log at that segment. The earlier
segments read as damaged, which the log already repairs from peers, so no second transfer protocol was
needed. `python -m benchmarks.catch_up` gave 0.8 s until it serves, near the 0.7 s of any restart, and
73 s until it holds all 1.2 GB. That is far below the disk's speed: each copied megabyte rewrites its
segment of about 8 MB, and final rounds are fetched one at a time. Nothing waits for it, so it stays.

| Mistake | Fix |
|---|---|
| Requests that had arrived before the snapshot waited for the log, and then answered from the empty state. The simulator found it | The parts of the empty state keep a log that never runs |
| The record of round 1 marked the end of the copy, but any read of round 1 stored it | A marker file |

That benchmark's digests are random, so it cannot run an aggregator. In `benchmarks.endurance` with 60 hosts, a wiped
replica and aggregator were both ready after 2.4 s at round 167 and 2.0 s at round 9,201. The roofline is a
process's start and one copy of the head state, and neither grows with the history. 600 hosts were not run.

## Any machine, and a tenure that kept a sick leader

`benchmarks.slow_machine` replaced `scenarios/slow-leader.toml`, which slowed only the leader's replica. Its
first run with a leader 50 times slower scored 0.927 in 22 rounds, with one round of 10.3 s; a repeat lost only
0.6 s. The first run's logs were not kept. The other runs' logs showed a likely cause: on eight busy cores, healthy
leaders at 44 to 62 ms handed over two or three times a minute, so a tenure of 20 or 80 s was often in force.

| Option | Verdict |
|---|---|
| A larger margin | Misses a machine that is only twice as slow |
| Followers depose a slow leader | Not built: one follower with a bad link could depose a healthy one |
| One early handover per replica and half hour | Not built: load would use it up |
| Within the tenure, hand over if far slower than the predecessor was (chosen) | Load makes successive leaders equally slow, so the bar rises with each handover |

Afterwards no round of ten runs with a slow or distant machine took over 4.9 s. The roofline is no loss at all for
a follower, and for the leader the 1.5 to 2.5 s of detection at reduced speed; the runs lost 0.6 to 1.1 s.
