# A recomputed round at the pace of a new one

**Problem.** With 20,000 hosts in 20 s rounds, recomputing one round took 51 to 139 s. Its slowest host needs 17 s, and the target is 22 s. [Indexes](recomputed-round-costs.md) had since removed the quadratic costs.
The same code makes `benchmarks.rollback` take 2.35 to 2.51 s, against 1.72 to 1.80 s in the first version and a target of 1.5 s.

**Method.** The fleet of [conviction-bursts.md](conviction-bursts.md), with one cheater and `rederivation = "full"`. A slice is 2,000 hosts on five shared cores.

## Where the time went

Seconds from the opening, for half of the hosts, 90% and the last. The round is the second that was recomputed.

| | Has its weights | Its header is accepted | The commit |
|---|---|---|---|
| A new round of the slice | 0.4, 0.6, 0.8 | 8.4, 14.4, 17.1 | 20.0 |
| Recomputed, at 9ba0aeea | 0.5, 0.7, 0.9 | 9.4, 14.7, 23.4 | 23.8 |
| Recomputed, now | 0.7, 1.2, 1.3 | 9.5, 15.0, 16.8 | 17.1 |
| Now, with 10,000 hosts on 32 cores | 0.3, 0.5, 0.7 | 9.8, 14.6, 17.0 | 17.0 |

| Cause | Change |
|---|---|
| The tail: a recomputed slot yielded to every audit of an earlier round, including repeats, without a limit. The whole fleet waited for the longest queue, and substitutes ran late for the same reason | The slot is planned like one with a deadline in one round length. A further slot of that round yields to nothing |
| Every batching interval follows the time to the deadline, which was 0. A slice logged 304 `Accept` entries in 20 s instead of 70, and aggregators and the leader used twice their CPU time | The unfilled share of the roster stands in for the remaining time. The last header still does not wait |
| The leader planned substitutes for the whole fleet at least ten times a second, at about 4 µs per host: a quarter of its samples with 2,000 hosts, and by extrapolation most of a core with 20,000 | One plan per millisecond and 40 hosts |
| Each appointment had the leader and every aggregator judge all pending headers again: 11% and 10% of their samples with 10,000 hosts | Only the appointed slots are judged |
| Once headers shared entries, delivered slots looked overdue | A timeout includes the spacing of entries |

The first three were timed only together. The first sets the tail, and the other two the CPU time.

| Seconds from the opening to the commit; slices alternated | Before | After |
|---|---|---|
| Slices: the first recomputed round | 26.2, 25.9, 23.9 | 30.4, 21.9, 17.7 |
| Slices: the second | 23.8, 23.7, 22.7 | 18.2, 17.1, 16.9 |
| An aggregator's CPU seconds in the first 20 s, against 2.1 to 3.0 without faults | 4.7, 4.5, 4.8 | 2.3, 2.7, 2.6 |
| 10,000 hosts on 32 idle cores, one run: the first and the second | Not run | 19.1, 17.0 |
| [20,000 hosts on separate machines](twenty-thousand-hosts.md), one run with three such rounds | 51 to 139 at c50000f6 | 21.2, 17.9, 18.3 |

**The first round is slower** because the base is not the successor of any host's weights, so no delta comes with the duties. Each host asks for a mirror and then downloads. That took 2.1 s with 10,000 hosts, and up to 12 s in
the slices, whose clients share saturated cores and hedge on new connections. Attaching the last delta anyway would save a real host only one of the deltas that it needs, and would need a weaker rule in the history checker. It was not built.

**The cost.** Repeats that used to run before a recomputed slot now run after it. A fleet without time for its audits therefore recomputes sooner, and waits longer at its bounds afterwards. That was not measured.

## `benchmarks.rollback`

600 hosts of the real decoder in 24 processes recompute three rounds, on 32 idle virtual cores. Milliseconds from the opening, in the median of three alternating runs, with the first three changes and a recorder:

| The second recomputed round | 4a58692 | Now |
|---|---|---|
| Half of the hosts have their weights | 53 | 81 |
| Half, 90% and all have signed | 217, 363, 482 | 266, 445, 555 |
| From the seal to the commit | 13 | 30 |
| The whole rollback, s | 1.66, 1.71, and 3.56 on a contended host | 2.12, 2.18, 2.38 |
| CPU time of a median host process per contribution, ms | 15 | 19 |
| The execution alone on all 32 cores, ms | 15 | 16 |
| Appointed substitutes | 0 | 25, 231, 479 |

With everything, and without the recorder, it took 2.05, 2.02 and 2.26 s, alternating with 2.65, 2.26 and 4.07 s at 9ba0aeea, whose last run was on a contended host. Other work of this release is
part of that difference. **The target is missed,** and the first version is still faster.

**What stands in the way** is the hosts' own CPU time. Each process executes 75 contributions in turn, so its limit is 1.2 to 1.3 s; the quoted 0.95 s assumes all 32 cores. That leaves 3 ms per contribution for everything else.
Of a host's samples, 63% are the decoder's kernel, 13% the rest of the execution, and the others HTTP and the client, none above 4%. That rest selects the data four times, and hashes the weights and every dataset chunk
again, so that one wrong value cannot convict the host. Removing those checks would gain less than that 13%, and was not tried. The first version also repeated no audit, and the auditors share these cores.

A wrong guess was that the servers had become slower: together they use 11 core-seconds against 8.6, of about 50, and none of them is saturated.
