# Carrying 1.2 billion parameters

## Problem

Everything had been built and tested at 100,000 parameters. At full size, each of 16 server machines
holds 225 million parameters, takes in 2.2 GB per round and sends 736 MB of deltas. The first runs with
that load per machine needed 1.5 to 31 s from seal to commit, against a target of 3 s. With 35 s rounds,
only 123 to 600 of the 600 hosts got in.

All figures are from `benchmarks.real_size` with synthetic payloads, on eight-core virtual machines.
Some of those lose up to half of their cycles to other tenants. Variants ran once each, side by side on
different machines, so only large differences count.

## Layout

One event loop moves about 0.6 GB/s through TLS, and one thread advances a stripe at 7 ns per
parameter, 3 of them for hashing. Each machine therefore runs three aggregators with three stripes
each: 48 stripes of 25 million parameters, and 409 kB per request. The nine optimizer steps of a machine
take 1.6 core-seconds on an idle core, so 0.2 s is the floor from seal to commit. No other layout was
measured.

## Changes, in order

Four server machines, 300 million parameters and 600 hosts; rounds seal when every host is in.

| Variant | Seal to commit, by round (s) | Median round (s) |
|---|---|---|
| Before | 1.5, 19.9, 5.0, 11.1 | 37.8 |
| One kernel call per batch of sparse payloads | 2.6, 1.9, 1.8, 3.8, 2.5 | 22.3 |
| The next state's memory is mapped while the round is open | 2.2, 0.7, 0.5, 2.6, 1.1 | 19.2 |
| Screens, snapshots and archiving wait for the delta's distribution | 0.9, 0.8, 0.7, 2.0, 1.0 | 21.2 |
| Stripe-sized arrays are recycled | 0.5, 0.6, 0.6, 0.6 | 22.8 |
| Sparse payloads wait for a batch of 15 | 0.7, 1.0, 0.7, 1.1 | 19.9 |

The last two rows ran on the same machines, with two host processes per machine instead of three and
with coverage audits every two rounds instead of six.

- **The GIL.** Summing and screening called a kernel per block and payload: 115,000 calls of about
  15 µs per stripe and round. That is cheap in a microbenchmark with one thread. Beside a busy event loop,
  each call must win the GIL back, so the running sum fell behind and was finished after the seal.
- **Page faults.** A step takes 0.18 s per stripe in memory that is mapped and took 0.50 s in fresh
  memory. Host machines spent 6 of 8 cores in the kernel while they copied weights. Recycling ties a
  block to a finalizer of the array that owns it, so a download or a snapshot that still reads an old
  state keeps it. Updating in place would have needed a lock shared with every reader.
- **Deferring bulk work** made no difference that these runs can show: the median host had the delta
  after 4.4 to 6.5 s without it and 4.1 to 7.3 s with it, but their hosts upload at once, which hides it.
  It stays because finality, and with it a 1.8 GB snapshot and the archive's traffic, falls exactly on a
  commit when the window is a whole number of rounds.
- **Full batches** cut a server's user time over four rounds from 216-222 s to 174-213 s. Alone, 20
  payloads take 114 ms one at a time and 61 ms together.

Two ideas were not built. Computing the result before the seal would win 0.5 s in this benchmark, whose
hosts all finish early, and nothing in a real fleet, where somebody always arrives in the last second.
Serving each stripe's delta before the commit would win at most the same 0.5 s, and would give hosts
weights that no ledger entry names.

## Faults that only this size showed

- **A late joiner ran out of memory** at about 18 GB, for 4.8 GB of weights. Its load is cancelled at
  every new round. `asyncio.TaskGroup` left the cancelled frames in two reference cycles, each round's
  stripes stayed in them, and the cycle collector counts objects, not bytes. Any host would have leaked a
  copy of the weights at each cancelled slot. The first fix, not raising the cancellation through the
  group, was not enough: the group also refers to its parent task. Nor was the second, although its unit
  test passed: the next full run still took 22 GB, through a third cycle between a host's job and its
  task. A test of a whole participant with the collector disabled fails without that last fix and passes
  with it. The full size has not been run since.
- **A replacement machine downloaded the whole archive** through its peers, only to delete it again:
  2.1 TB for each day of the run. This one was found by reading. It now copies each round's index.
- **That fix let the replacement replay archived rounds** instead of copying the head state. It was
  not ready after 60 s while it received a steady 60 MB/s, which fits that cause. With an archive, a
  member that is behind the final round now copies the state first, and was ready after 35 s.
- **A dead machine was suspected for 20 to 40 s**, less than a round, so every round's first delta read
  would have gone to it and waited 1.8 s for its hedge. Suspicion now lasts four to eight rounds.
- **The disk plan depends on coverage**, not only on the window. With the default `coverage_rounds = 6`,
  round 1 was final only after round 6, whatever the window. The benchmark sets both to 2.

A restart had not finished within 150 s on a machine with twice as many busy threads as cores. After
these changes, four servers that were killed together, with empty page caches and a snapshot of the
head, were ready in 5.3 to 5.7 s.

## The delta's tail

The last host holds the delta 2.3 times the roofline after the seal, against a target of 1.5. A guess was
that hosts wait too long for a slow server. Hedging delta reads after 0.8 s instead of 1.8 s gave 5.4,
5.4, 4.1, 4.2 and 4.6 s on the same machines, against 5.5, 4.9, 4.1, 4.9 and 4.2 s, so it was dropped.
Choosing each source by its measured rate has not been tried.

## On uniform machines

Runs B, C and D were repeated at commit 4845e13, which writes updates with direct I/O, on machines with
newer processors. Machines and code both changed, and the machines explain the difference: before the
change, four such servers took 13.1 s per round.

| | First machines | Newer machines |
|---|---|---|
| Round time of each quarter, s | 18.3, 18.3, 20.1, 25.4 | 12.2, 12.3, 14.0, 15.0 |
| Round time of all 16, s | 26.1 (+36%: missed) | 14.8 (+13%) |
| Last host holds the delta, median, s | 4.9 | 4.3 |
| Rollback of four rounds, s | 65 | 54 |

Both times, 16 machines ran at the pace of the slowest quarter. In the first set, one server sent at a
fifth of the others' rate. In the second B, a machine was destroyed 12 s into round 4, during uploads:
the median upload took 9.1 s instead of 5.4 s, and every round had all 600 hosts.

## Left as it is

- Hedging still goes by elapsed time. Below 15 Mbit/s, eight parallel delta reads take longer than the
  hedge delay, so the first ones are duplicated until a latency has been measured.
- A rollback leaves the abandoned uploads in each round's file until that round is final. Four rounds
  raised the disk use to 19 GB per machine.
- A dispute that is still open when its executor is convicted ends in a re-execution, because the
  challenger must still be judged. That is cheap for the synthetic program and not for a real one.

## On 48 cores, with audits that take their time

Release 0.1.0 reached a goodput of 0.997 on 128 server cores, with instant audits and a window of two rounds. Its
turnaround was 4.1 to 6.1 s, and it rolled four rounds back in 54 s plus their computation.

A quarter-size run came first: 300 million parameters on four three-core servers.

| Finding | Change | At full size afterwards |
|---|---|---|
| The first turnaround took 34 s, and round 2 lost 148 slots. Hosts had no latency yet, so they hedged, and fetched the delta 2.3 times | The first delta is hedged after a tenth of a round. The kernels were also compiled beforehand, so the two gains are not separated | 15 s, and no slot lost |
| Summing five rounds again took 56 s, and memory rose from 7 to 11.4 of 12 GB | No digest check when a sum is loaded for a derivation, no spare state meanwhile, and a new member waits for the commits before it copies | 39 s for four rounds on two cores; 6.1 to 7.0 of 8 GB on all but one machine |
| The disks filled at seven non-final rounds. The run waited and continued, but a minute late: deletions queued behind uploads to a store of 80 MB/s | Uploads, comparisons and deletions are separate loops | The disks did not fill |

Twelve four-core machines would need about 28 GB each by the reservation, and had 25, so the full run used 24 with
two cores. Adding and validating updates takes 460 core-seconds per round, a tenth of the 48 cores. The machines used
five times that. In one aggregator's profile, the event loop took 31% of the samples and the sums 18%.

The roofline from seal to commit is six optimizer steps of 0.65 s on two cores, or 2 s, which the run reached. Summing
four rounds again would take 8 s on an idle machine. It competed with the open round's uploads.

The run lost no slot but reached a goodput of only 0.84, because ledger time advanced by 913 s in 1,061 s. The
quarter-size run showed no such loss, with twelve aggregators instead of 48 and a third core beside the leader.
Nearly all of it fell in the first 60 s of each round, when the machines were saturated. The likeliest cause is the
leader's clock, which dropped whatever exceeded 200 ms between two readings. That limit is now a fiftieth of a round
if that is longer. The run has not been repeated, so expired reports or a lost quorum remain possible causes.

## Why ledger time fell behind

That guess was wrong, or at least incomplete. With the longer step, two scaled-down runs still lost time, for two
other reasons. The leader now logs for how long its clock stood still, and why.

**The same bytes per core**: 150 million parameters on three two-core servers. Ledger time kept up, but rounds took
99 to 101 s, because [the seal waited](slow-aggregators.md#a-seal-that-waited-in-every-round) for late hosts.

**The same number of nodes**: 48 aggregators and five replicas with a model of 6 million parameters, on one eight-core
machine. The leader needs 0.35 to 0.45 cores for that many nodes, and got 0.1 to 0.25 during the uploads. It then lost
its quorum, and elections and handovers followed each other for 20 to 25 s of each round. The full run's leader shared two
saturated cores, so this is its likeliest cause. Four servers with twelve aggregators could not show it.

| Change | Own gain, in one run each |
|---|---|
| Acceptances, draws, passes and reports are batched by the number of aggregators. Adoption waits for an upload's other stripes; before, all three members reported each header | Not separated. With it, the 48 aggregators' rounds still took 120 and 114 s, with 23 leaders in four rounds |
| Heartbeat, election and report timeouts and the handover's margin grow with that interval | 100 s for round 2, and 6 leaders in two rounds |
| The seal's wait, the faster decoder and the pacer, together | The three servers' rounds took 90 s instead of 99 to 101 s |
| One optimizer step at a time on two cores; screens, snapshots and scrubbing wait for derivations and delta reads; sums and snapshots bypass the page cache | Four rounds summed again in 25 s instead of 28 s, and the next commit took 1.7 s instead of 3.9 s |
| Snapshots and screens select their state after the pacer's wait. A mistake of the previous row: they kept a stale one in memory, and left 0.4 of 8 GB free | At least 2.2 GB free in a quarter-size run that summed three rounds again |
| A capped link moves chunks of 20 ms instead of 16 kB, and a fleet process applies each stripe as it arrives | None that showed: 4.5 s for the median host before and after |

### Decoding

Three alternating runs on a shared machine, in ms per payload of 25 million parameters:

| | Before | After |
|---|---|---|
| Validating | 1.68, 1.30, 1.19 | 0.82, 0.78, 0.59 |
| Adding, in batches of 15 | 2.53, 2.19, 1.93 | 1.84, 1.87, 1.34 |
| Screening | 4.26, 4.24, 3.11 | 4.21, 3.54, 2.59 |

Reading the bitmap by table and the fields by word gained nothing by itself, and neither did inlining. Numba counted
references to each record's array with atomic instructions, which cost more than the decoding. `jit_inline` omits them.

### The slow first turnaround

It was the benchmark's. These virtual machines back a fresh page at about 150 MB/s, and return freed pages to their
host within seconds. One event loop took those faults for the deltas of all its hosts, and spent 80% of its time in
the kernel. Each fleet process now maps that memory before the run. The median of round 1 was 11.8 s at a quarter of
the size without that, and 4.9 s in the full run with it.

A tail of 8 to 20 s in the smallest run was an artefact too: 1,200 transfers shared each tunnel, and two of the three
servers counted 25,000 retransmission timeouts. At full size, a tunnel carries about a dozen. Pacing the replies was
therefore not built.

### The second full run

At commit 4f047ed, with every default: goodput 0.992, and ledger time at 99.7% of real time. One handover cost about 2 s.

| Row | Roofline | Measured | Bottleneck |
|---|---|---|---|
| Goodput | 0.999: the last commit's 0.5 s in 540 s | 0.992 | Of the 4.4 s lost, 1.9 s are that commit, and the rest stopped clocks at the start and at the handover |
| Seal to commit | Six steps of 0.17 s on two cores: 0.5 s | 1.5 to 3.5 s | Saturated machines with a replica |
| Turnaround | That, and 1.6 s for the delta at 100 Mbit/s: 2.1 s | Medians of 4.9 to 9.2 s | A server sends its 490 MB in about 4 s, with both cores busy, mostly in the kernel and the tunnel |
| Summing four rounds again | 24 steps and 1.2 GB of stored sums: 3 s | 36 s, which delayed nothing | The open round's uploads already took three quarters of those machines |

The conviction came 47 s into its round, so by extrapolation one that comes 15 s later would delay the next round by about 10 s.

The five replicas were on the first five machines, and groups are consecutive too. Two groups thus had only the
busiest machines, which used 1.4 to 1.6 cores against 0.8 to 1.4, and were still reading and computing when the slow
rounds sealed. Spreading the replicas, so that no group has two of them, is the next thing to try. It is not built,
because no further run could have measured it. Neither is letting aggregators follow the ledger at the followers,
which would take the 48 polls off the leader.
