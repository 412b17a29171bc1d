# What grew in a long run

## The benchmark

Faults restart servers, and a restart hides a leak. `benchmarks.endurance` therefore never restarts
machine 0, times restarts on machine 1, and wipes machine 2 in every tenth of the run. Separate tests
of the replica and the aggregator had shown flat memory. The whole system showed two kinds of growth
within 2,500 rounds.

## One heap per thread

Replica 0 grew from 96 MB at round 1,000 to 108 MB at round 2,000 and 116 MB at round 2,400. Its main
heap stayed at 19 MB. Each thread of its pool had its own glibc arena of 5 to 9 MB, and the pool adds
a thread at each new peak of concurrency, up to 32.

With `mallopt(M_ARENA_MAX, 1)`, two runs had 89 MB at round 1,000, and 92 and 96 MB at round 2,000.
Other changes lay between those runs and the first. A smaller pool was not tried, because an fsync
would then queue behind computations. The effect on speed was not measured by itself.

## Headers that every restart loaded again

An aggregator's start went from 2.1 CPU seconds at round 1,000 to 3.1 at round 2,000, and its memory
after those restarts to 255 MB from 203 MB. The first guess was the machine's load, and that the
witness's limit of 16 headers per key would bound the rest. Both were wrong: its file held 36,002
records for 600 keys, and that of the aggregator that never restarted held 6,600.

Uploads of rounds that become final during a restart go to the witness, which compares them with the
ledger and drops them from memory. They stayed in the file, so each later start took them for
unsettled, which exempts them from the limit. The file is in order of executor, so each batch of 1,024
also fetched up to 60 final rounds through a cache of 8.

Headers are now settled in order of round, and the file is rewritten once a quarter of it is stale.
On the same disk, that left 10,772 records. The two changes were measured only together. Loading and
rewriting 6,600 records takes 0.17 CPU seconds.

## What still grows

Replacing a disk takes time in proportion to the run. Under load, a wiped machine was ready after
29 s at round 1,170 and after 53 s at round 2,170, because its replica applies the whole log. Its
aggregator then copied about 3 old rounds per second, one at a time.

A run on a shared machine was stopped at round 4,400, after 40 minutes. By then a wiped machine took
111 s to become ready, and its aggregator had copied only 66 of 712 MB some 130 s after the wipe.
Replica 0 had 89, 96, 98 and 99 MB at rounds 1,000 to 4,000. The other two aggregators held 712 MB
each, for about 680 MB of updates.

## Copying old rounds

To copy a round, the aggregator first fetched its 600 headers, for which a replica scanned its log and
built a Merkle tree, one round at a time. The copy needs only the commit, because it is verified by its
sum. It now reads the round's summary, and copies up to eight rounds at once. The batch doubles after a
success and returns to one after a failure, since a nearly full disk may hold only one temporary file.

At round 4,400 the wiped aggregator had 325 of 680 MB, against 66 of 712 MB before. That is one
observation each, and the two changes were measured only together.

## The full run

On six cores a round took 0.65 s, and on ten 0.49 s. The run was moved to ten after round 200.

| Round | Replica 0, MB | Aggregator 0, MB | All servers, MB | Replica's restart, s | Import, s |
|---|---|---|---|---|---|
| 1,000 | 82.5 | 208.8 | 998 | 0.86 | 0.60 |
| 2,000 | 94.2 | 213.5 | 1,001 | 0.99 | 0.74 |
| 3,000 | 98.3 | 220.7 | 1,032 | 1.02 | 0.75 |
| 4,000 | 99.5 | 223.9 | 1,040 | 1.18 | 0.71 |
| 5,000 | 100.0 | 226.2 | 1,045 | 0.64 | 0.40 |
| 6,000 | 101.4 | 227.7 | 1,055 | 0.97 | 0.65 |
| 7,000 | 102.4 | 230.5 | 1,060 | 0.84 | 0.63 |
| 8,000 | 102.9 | 230.6 | 1,059 | 1.00 | 0.80 |
| 9,000 | 103.0 | 230.7 | 1,055 | 0.99 | 0.62 |
| 10,000 | 104.3 | 230.9 | 1,056 | 1.07 | 0.79 |

Replica 0 gained 8 MB directly after the first measurement's restarts, and most of the rest while the
wiped machine caught up. Restart times follow the import time, which depends on the machine's other load.

## Where a replica's memory goes

A thread in replica 0 logged `mallinfo2` and `sys.getallocatedblocks` for 2,900 rounds, in which its
resident memory went from 72 to 109 MB.

| Part | At round 100 | At round 2,800 | Cause |
|---|---|---|---|
| Python objects | 236,000 | 475,000 | Clearing the cache of 16 final rounds freed 155,000. It fills in one step of 9 MB, when a restarted aggregator first asks for final rounds |
| Heap in use | 17 MB | 22 MB | Between 18 and 25 MB from round 300 on |
| Free space within the heap | 7 MB | 24 MB | It grows in steps, at a new peak of demand |

The cache and the free space explain most of it, so the ratio to round 1,000 depends on whether the cache
has filled by then.
`malloc_trim` took 2 ms and returned 17 MB, of which 10 MB were resident again 30 s later. Calling it
periodically would improve the figure more than the server, so we do not.

## The second full run

At commit 4845e13, on newer processors, a round took 0.26 s.

| Round | 1,000 | 2,000 | 4,000 | 6,000 | 8,000 | 9,000 | 10,000 |
|---|---|---|---|---|---|---|---|
| Replica 0, MB | 87.9 | 97.5 | 102.2 | 103.2 | 109.4 | 110.7 | 110.7 |
| Aggregator 0, MB | 238.8 | 253.6 | 260.4 | 264.9 | 268.4 | 269.2 | 268.1 |
| Replica's restart, s | 0.71 | 0.76 | 0.59 | 0.68 | 0.70 | 0.62 | 0.68 |

The restart time is flat, so its earlier ratio of 1.25 was most likely the machine. Replica 0 has the same
ratio of 1.26 again. Its 13 MB after round 2,000 were not traced, because this run had no probe.

## With audits at acceptance and state checks

One run of about commit b2ac6dd on eight cores, 10,000 rounds of 600 hosts in 94 minutes. Replica 0 had 154, 159, 160,
163, 167, 179, 201, 204, 206 and 206 MB after each 1,000 rounds. The step between rounds 5,000 and 7,000 was not
profiled. A replica's restart took between 1.9 and 2.5 times as long as its imports at every measurement.
