# Where the time goes at full size

## Question

Slices on one machine give the CPU cost of a stripe. They cannot show which machine finishes last, or what the others
wait for meanwhile, because servers and hosts share the same cores and have no links. The full size also needs about
350 GB of disk and 250 GB of memory, which one machine here lacks.

So: with 600 hosts and 1.2 billion parameters on separate machines, how far is each phase of a round from its limit,
and is the rest computing, sending, disk, waiting or a tail? The disks of 25 GB set the number of servers at 24.

## Method

`benchmarks.real_size --parameters 1200000000 --round-seconds 90 --mixed-fleet --upload-mbit 20 --download-mbit 100`,
with synthetic payloads, TLS, three copies, 16 stripes and sums archived after two rounds. Every contribution is audited.

| Machines (AMD EPYC, virtual) | Count | Cores each |
|---|---|---|
| Servers: one aggregator each, and five with a replica | 24 | 2 |
| Hosts, 37 or 38 per machine | 16 | 6, one with 8 |
| Archive (SeaweedFS); referee | 4; 1 | 2 |

Each machine samples its cores, link and disk five times a second. Aggregators record when they have a result, and hosts
each step of a slot and each request.

The limits use these rates, each measured on two of the servers: BLAKE3 5.2 and 6.6 GB/s, a memory copy 13 and 18 GB/s, fresh
pages 0.4 GB/s, direct writes 0.85 and 3.1 GB/s, and one TCP connection 73 and 220 MB/s. The network is a tunnel that uses
the machines' own cores, and other tenants took 7% of the servers' cycles.

## Before: commit d2e57b7c

Five rounds were final after **812 s, against a limit of 810 s**: five deadlines and the challenge window. Goodput was 0.997.
Seven rounds took 1,288 s against 990 s, because of one audit after a fault (below). So without faults the policy sets the
duration, and the servers' speed decides how much of a round the hosts can use and what the servers cost.

Seconds after the previous round's seal, as medians of eight rounds:

| Phase ends | Half | 90% | Last | Limit (half; last) | How the limit is counted | Why the last were last |
|---|---|---|---|---|---|---|
| An aggregator has its results | 1.15 | 1.49 | 1.69 | 0.32 | 150 million parameters: 16 bytes hashed and 20 moved each, on two cores | More work (a replica on the machine), or stolen cycles |
| Commit | | | 1.68 | 0.33 | One more round trip and a sync | It waits for the second member of the slowest group |
| A host has verified weights | 4.5 | 6.2 | 7.9 | 1.9; 2.5 | 19.6 MB at 100 Mbit/s; a server's 490 MB at 220 MB/s | Slower machines: 90% of the tail was on two that lost 2.5 of 6 cores to other tenants |
| It has computed | 41.6 | 65.1 | 84.9 | 33.8; 81.7 | Its device needs 31.9 s (median) to 79.8 s | Slower devices, by design |
| Its update is accepted | 49.7 | 73.0 | 89.5 | 41.7; 89.6 | 7.85 s at 20 Mbit/s | The same; one or two of 600 miss the deadline |
| The update has its first pass | 78 | 101 | 128 | 74; about 110 | One more execution: on a median device; on the fastest | Waiting for a busy auditor |
| The round is final | | | 452 | 450 | The deadline and the window | |

What the mean server did with its two cores until 90% had finished:

| Until | Seconds | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Sent, MB/s | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Results | 1.5 | 38% | 8% | 0% | 5% | 50% | 1 | Nothing: one thread does each step, one at a time |
| Deltas | 4.5 | 17% | 28% | 1% | 10% | 44% | 106 | One event loop, the tunnels and the hosts' links. It also read 78 MB/s from its disk |
| Acceptances | 67 | 16% | 16% | 1% | 7% | 61% | 15 | The hosts' computation |
| The seal | 17 | 10% | 10% | 0% | 6% | 75% | 4 | The deadline |

The mean host waited 1.7 s for the commit, loaded weights for 3.1 s, waited 3.0 s for its own device, computed for 35.6 s
and uploaded for 8.1 s. The other 38.5 s were left for audits, of which the fleet passed 1,082 per round.

| Request | Median, s | Slowest 1%, s | Limit, s |
|---|---|---|---|
| One stripe of a delta, 1.2 MB | 0.35 | 1.84 | 0.1 alone, 0.8 beside seven others |
| One stripe of an update, 1.2 MB | 1.97 | 2.96 | 2.0 beside three others |
| Submitting passes | 0.17 | 0.52 | About 0.01 |

| Per round, all servers | Measured | Limit |
|---|---|---|
| CPU of the nodes, core-seconds | 810: aggregators 691, replicas 113, referee 5 | 73 |
| Written to disk; read from it | 52 GB; 46 GB | 35 GB; 0 |
| Memory per parameter and copy | 28 bytes, and 43 at the peak of a rollback | 12 |
| Archived | 0.56 GB (synthetic), and 11.8 GB for a round that a rollback summed again | |

### Without deadlines

The same machines without link caps or computation, with a 5% sample, sealed a round every **23.4 s, against a limit of 9.2 s**
(a server sends 490 MB and receives 1,470 MB at 220 MB/s). Hosts had the delta after 6.8, 9.3 and 12.4 s, and were accepted after
19.0, 22.8 and 23.5 s. During the uploads, servers computed for 32% of the time, spent 30% in the kernel and the tunnel, lost 10%
and idled for 27%. Finality was slower than that: the screens started only after the last commit, and took 31 s or more per round.

### The hard cases

1. **A conviction killed hosts.** Within 20 s, six of the 16 host processes ran out of memory; five had grown from 11 to 24 GB. A
   conviction causes audits on old bases, and each base in use is another 4.8 GB. Their stripes were therefore not recomputed at
   the end; the other ten stripes were right.
2. **One audit held three rounds for 296 s.** It was drawn for a key on one of those machines, and replaced after 180 s by one of the
   slowest keys, which did not finish in 200 s. The third auditor took 39 s.
3. **The replicas cost 113 core-seconds for 600 contributions.** The cost is per entry: 1,300 per round, each sent to 29 nodes.
4. **One conviction archives as much as 85 rounds,** because each of the four rounds that it sums again keeps its updates.

Summing those four rounds again took 19.6 s and delayed no round. A late joiner needed 412 s, which is its link's rate.

## After the step in place, the mirror and the table

The question for the same machines: which of those phases and costs did the changes move, are the four hard cases gone,
and does a destroyed server cost a round?

The run is of commit c86cb2d9, on new machines of the same sizes. Other tenants took 10% of the servers' cycles instead of 7%, which
also inflates CPU times. The mirror is one more SeaweedFS machine, with an nginx cache on each host machine as its CDN, so
a delta crosses the tunnel once per machine. One server with a replica was killed in round 4, and returned with an empty disk a minute later.

Nine rounds were final after **1,172 s, against a limit of 1,170 s**, with that fault, a conviction and a late joiner. Goodput was
0.998, and all 16 stripes were right. Medians of eleven rounds, with the first run's figure in brackets:

| Phase ends | Half | 90% | Last | Limit (half; last) | Why the last were last |
|---|---|---|---|---|---|
| An aggregator has its results | 1.23 (1.15) | 1.63 (1.49) | 1.69 (1.69) | 0.32 | Half of the tail is on machines with a replica |
| Commit | | | 1.65 (1.68) | 0.33 | The slowest group |
| A host has verified weights | 3.4 (4.5) | 5.4 (6.2) | 6.4 (7.9) | 1.9; 2.5 | Partly slower machines: 27% of the tail was on the one that lost the most cycles. The first delta took up to 18 s, which cost six slots |
| It has computed | 40.1 (41.6) | 63.9 (65.1) | 83.3 (84.9) | 33.8; 81.7 | Slower devices |
| Its update is accepted | 48.2 (49.7) | 72.0 (73.0) | 87.8 (89.5) | 41.7; 89.6 | The same. The slowest host misses the deadline |
| The update has its first pass | 76 (78) | 98 (101) | 113 (128) | 74; about 110 | A busy auditor |
| The round is final | | | 452 in every round (748 in one) | 450 | |

| The mean server, until | Seconds | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Results | 1.6 | 46% | 10% | 0% | 9% | 35% | 2 |
| Deltas | 3.7 | 10% | 9% | 1% | 7% | 72% | 2 |
| Acceptances | 67 | 14% | 15% | 1% | 11% | 60% | 15 |
| The seal | 18 | 9% | 9% | 0% | 9% | 73% | 4 |

| Request | Median, s | Slowest 1%, s |
|---|---|---|
| Locating a delta, which waits for it | 0.43 | 2.19 |
| One stripe of a delta, from the mirror | 0.83 | 2.89 |
| One stripe of an update | 1.97 | 2.54 |
| Submitting passes, now batched for longer | 0.37 | 0.83 |

| Per round, all servers | Before | After | Target | Limit |
|---|---|---|---|---|
| CPU of the nodes, core-seconds | 810 | 676: aggregators 569, replicas 102. First reported as 729, because the benchmark counted the restarted machine twice | 400: **missed** | 73 |
| Log entries | 1,300 | 570 | | |
| Downloads that servers send to hosts | 11.8 GB | 0.07 GB | 0.59 | 0 |
| Written to disk; read from it | 52 GB; 46 GB | 48 GB; 37 GB | | 35 GB; 0 |
| Memory per parameter and copy, with the process's fixed part | 28 bytes; peak 43 | 18 to 19; peak 22 | 16: **missed** | 12 |
| Archived: a round; one that was summed again (synthetic) | 0.56 GB; 11.8 GB | 0.56 GB; 0.60 GB | 0.83 | |
| Summing four rounds again | 19.6 s | 19.0 s | 12: **missed** | 3 |
| A late joiner at 100 Mbit/s (synthetic weights) | 412 s | 188 s | 210 | |

No host ran out of memory. That also removed the fault behind the audit that held finality, so this run does not show what such an audit costs now.

## What stands in the way

- **The seal to the commit did not move,** although it halved on an idle machine ([step in place](step-in-place.md)). A mean server computes for
  1.5 core-seconds in that interval (1.2 before), against the limit's 0.64, and idles for a third of it. Why it needs more than before is not traced.
  Half of the hashed bytes are the aggregate digest's int64 totals, which the manifest's version fixes.
- **Server CPU fell by a tenth here, and by a third on one machine** (700 to 465 core-seconds, scaled from one stripe). The wrong guess was that a slice predicts
  it. These machines spend as long in the kernel as in user code, and the figures do not separate the nodes' share of that from the tunnel's.
  After the uploads, when little is left to do, they still use 18% of their cores. That fixed cost is paid by 24 aggregators here, and by 12 on three servers.
- **The replicas cost the same with less than half of the entries,** so the guess that entries were their cost was wrong, or the wiped replica and
  the stolen cycles hide the gain. Heartbeats, polls and the aggregators' reports are next to count: an idle replica uses 0.13 cores on one machine.
- **The scrubber still reads 37 GB per round.** Its rate is per process, so it grows with their number.

## On 24 cores

Both runs above had 48 cores, and neither was replayed. Do 24 cores with 4 GiB each carry fourteen rounds at goodput 0.98, with a destroyed server, a conviction and a late
joiner, and does the export replay? The disks still need 24 machines, so each has one core. [A quarter of this](kernel-time-on-small-servers.md) ran first.

Commit 3ffca99a. The leader's machine was destroyed in round 5, and an empty one started two minutes later. Other tenants took 6% of the servers' cycles.

**No: goodput was 0.846.** Fourteen rounds took 2,028 s against a limit of 1,620 s. No round lost more than two slots, all 16 stripes were right, and the export of
twelve rounds replayed from its sums (80 s for 6.2 GB, then 77 s on eight cores). Three faults cost the time:

1. **The replacement ran out of memory at every start.** Both of its stripes copied a state and allocated a sum at once: 3.6 GB, against a steady 2.5.
2. **A second member of that group ran out of memory after the rollback,** with 900 MB more within 3 s. The group then had no majority, and the benchmark restarts no node. The run stood
   for 220 s, until both were started by hand. The first death had gone unnoticed for seven minutes.
3. **That outage doubled the measured audit capacity,** because auditors kept working while ledger time stood still. The leader raised the required repeats from 15% to 100% for four
   rounds, and three rounds became final 80 to 170 s late.

The fixes are in [aggregator CPU time](aggregator-cpu-time.md) and [required repeats](required-repeats.md). They have not run at this size.

| Phase ends, seconds after the previous seal | Half | 90% | Last | On 48 cores (half; last) | Limit (half; last) |
|---|---|---|---|---|---|
| An aggregator has its results | 1.5 | 2.2 | 3.0 | 1.2; 1.7 | 0.64 |
| Commit | | | 3.1 | 1.65 | 0.65 |
| A host has verified weights | 3.8 | 4.9 | 5.5 | 3.4; 6.4 | 2.2; 2.8 |
| Its update is accepted | 55.0 | 77.6 | 89.2 | 48.2; 87.8 | 42.0; 89.9 |
| The update has its first pass | 84 | 113 | 161 | 76; 113 | 74; about 110 |

Before the fault, rounds 2 to 4 committed 2.0 s after their seal, and the median turnaround was 3.1 to 3.6 s. The later rounds, which set these medians, waited for the group with two members.

| Per round, all servers | On 48 cores | Now | Target | Limit |
|---|---|---|---|---|
| CPU of the nodes, core-seconds | 676 | 504: aggregators 439, replicas 61. Rounds 2 to 4, before any sum is archived: 409 | 400: **missed** | 73 |
| Memory per parameter and copy, with the process's fixed part | 18 to 19 bytes | 17 to 18; over 25 in the two deaths | 16: **missed** | 12 |
| Summing four rounds again | 19 s | 30 s | 12: **missed** | 6 |
| A late joiner at 100 Mbit/s | 188 s | 189 s | 210 | |

The machines were idle for half of the time. Fewer stolen cycles explain an unknown part of the lower CPU time.

## On 24 cores, with a bound on memory

The run above failed for lack of memory, and its fixes have run only on slices. Does the same run on the same 24 machines now reach a goodput of 0.98, with no node killed?
One machine cannot answer that: the run holds 60 GB of optimizer state beside the hosts' weights, and writes 48 GB per round.

Commit 511c7d32, with the [memory budget](memory-budget.md). The leader's machine was destroyed in round 5, and an empty one started 135 s later.

**Nearly: goodput was 0.977.** No node was killed, 8,383 contributions were final and audited, all 16 stripes were right, and all fourteen rounds replayed from their sums.
Aggregators peaked at 2.8 to 2.9 GB, the replacement at 3.1 GB, and the one that screens at 3.45 GB. Servers used 472 core-seconds per round. Fourteen rounds took 28 s too long:

| Seconds | Cause | Evidence |
|---|---|---|
| 13 | Rounds 6 and 7 were sealed late, while one group had two members | The new leader's machine had no idle time for a minute. It read 60 to 90 MB/s for the archive through the upload peak, so relays timed out. Forty hosts then waited for another 20 to 30 s on idle servers |
| 11.5 | Summing four rounds again took 51 s | The slowest were the two peers of the replacement, which each share their core with a replica |
| 3.4 | The last commit | Goodput counts until the next round opens |

The forty hosts had met a bug. If a relay times out after both members have stored the stripe, neither knows of a majority. A host's retry then started nothing, and waited for the periodic
adoption, whose interval is half a round on full links. A retry now adopts the update at once. In a simulated outage of 1 s in a round of 10 s, the upload took 6.6 s before, and takes under 2 s.
The first guess was that the replacement's own slow writes had held the seal, but the delayed uploads had started 40 s before it did.

## With priorities for uploads and rollbacks

Since then, a retry adopts its update, bulk work pauses for overloaded uploads and for a rollback, a replacement copies a final snapshot in advance, and the optimizer's kernel is faster.
Do these recover the 5 s that the target needs? The losses came from single saturated cores beside a replica, which a slice on one machine does not reproduce. The machines and faults stay the same.

Commit 7bd4c0d3. The leader's machine was destroyed in round 6, one round later than before, so its replacement had 90 s less to catch up before the conviction.

**Yes: goodput was 0.985.** No node was killed, 8,377 contributions were final and audited, all 16 stripes were right, and all fourteen rounds replayed from their sums.
No seal was late while a group had two members. The rollback cost 11.5 s again, and the last commit 4.4 s. This is one run, and the changes were not timed separately.

These machines were slower: other tenants took 205 core-seconds per round instead of 83. That probably explains why every time got worse although the kernel is faster, but no run separates the two.

| Phase ends, seconds after the previous seal | Half | 90% | Last | Before (half; last) | Limit (half; last) |
|---|---|---|---|---|---|
| An aggregator has its results | 2.0 | 2.9 | 3.6 | 1.4; 2.0 | 0.64 |
| Commit | | | 3.6 | 2.0 | 0.65 |
| A host has verified weights | 4.7 | 5.5 | 5.9 | 3.7; 6.7 | 2.2; 2.8 |
| Its update is accepted | 57.3 | 76.1 | 89.3 | 50.8; 88.9 | 42.0; 89.9 |
| The update has its first pass | 88 | 118 | 207 | 78; 122 | 74; about 110 |

| Per round, all servers | Before | Now | Target | Limit |
|---|---|---|---|---|
| CPU of the nodes, core-seconds | 472 | 544: aggregators 487, replicas 56 | 400: **missed** | 73 |
| The machines' user time; kernel and tunnel; idle | 479; 407; 1,431 | 556; 421; 1,190 | | |
| Peak memory of an aggregator, GB | 2.8 to 3.45 | 2.8 to 3.3, the highest on the replacement; `plan` states 3.24 | | 1.8 |
| Summing four rounds again | 51 s | 47 s | 12: **missed** | 6 |

**Wrong guess.** The priorities were expected to cut the rollback to about 30 s. It needs 9 s of CPU time per aggregator, and one group again depended on two members that share their single cores
with replicas. Whether the replacement was still copying its snapshot was not traced.
