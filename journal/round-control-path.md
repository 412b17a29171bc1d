# The control path of a round

## Problem

A round of 600 hosts took 0.33 s, and each aggregator's event loop, its
[bottleneck](round-overhead.md), idled for 110 ms of that. This entry covers everything around the
uploads: announcing a round, distributing its base, logging acceptances, and closing it.

## Timeline

Every process recorded its requests, entries and fsyncs on the machine's monotonic clock. These are
medians of 12 rounds in milliseconds after the opening, on 18 and then 16 cores of a busy machine,
where a round took about 1.5 times as long as on an idle one.

| Stage | Before | With attached deltas, spread replicas and late scheduling | Roofline |
|---|---|---|---|
| Hosts hold their base | 21 to 115 | 5 to 55 | 4: 20 MB per server at 5 GB/s |
| An aggregator's first upload | 41 | 8 | 1: a fetch, an execution and a signature |
| Hosts send their last upload | 134 | 102 | 45: 75 hosts per process at 0.6 ms |
| From proposing the seal to the next opening | 35 | 33 | 12: three fsyncs of 2 ms, the last sum and the optimizer |

The guess had been that the 110 ms were log writes and the commit. Those were a third. The rest was
the start of the round, and waiting for the last updates to reach the disks.

## Each change

Each row adds to the one above. The variants ran in turn, three times 16 rounds, on an idle 32-core
AMD EPYC virtual machine. All have the aggregator of commit `2550284`. CPU times are medians per round.

| Change | Round, s | Seal to commit, ms | Entries | Hosts' CPU, s | Replicas' CPU, s | One aggregator's event loop, s |
|---|---|---|---|---|---|---|
| None | 0.34, 0.35, 0.35 | 55, 46, 46 | 56 | 1.00 | 0.53 | 0.25 |
| Deltas attached to duties | 0.30, 0.28, 0.27 | 35, 26, 43 | 52 | 0.83 | 0.47 | 0.20 |
| Calls driven by callbacks | 0.33, 0.31, 0.31 | 45, 27, 37 | 54 | 0.85 | 0.51 | 0.21 |
| An aggregator's hosts spread over the replicas | 0.32, 0.32, 0.31 | 33, 37, 27 | 53 | 0.90 | 0.55 | 0.24 |
| Audits scheduled after the commit | 0.27, 0.30, 0.30 | 19, 17, 14 | 51 | 0.86 | 0.49 | 0.22 |
| `Accept` entries up to 50 ms apart | 0.26, 0.30, 0.31 | 13, 27, 15 | 29 | 0.85 | 0.38 | 0.22 |

- **Attached deltas** are the one clear gain in round time. Each replica fetches the delta once and
  puts it into the reply that announces the round, so a host makes two requests instead of three and
  an aggregator serves half as many. Every host still receives and hashes its own copy. This holds
  only up to 131,072 parameters: a request is negligible beside a large delta, whose bytes would
  delay the log's heartbeats. A host that is still loading an earlier base asks for none.
- **Callbacks** look like a loss above, in all three runs. The aggregators' and the referee's CPU
  times rose by as much, although their code and requests are the same, so the machine probably
  drifted. Alone, alternating in one process, a call fell from 37, 37, 37 to 26, 27, 26 µs, which is
  1.5% of a host's CPU time. The change stays on that evidence.
- **Spreading** gains nothing on the idle machine. On the busy one, the leader announced a round
  27 ms late, all of its hosts used one aggregator, and that one got its first upload after 80 ms.
  With the change, both traced aggregators got theirs after 8 ms, in a run whose leader was 8 ms late.
- **The sample's draw, assignments and finalization** ran between seal and commit, on every node:
  about 10 ms with 600 hosts, and over 60 ms with 6,000. They now wait up to 200 ms for the commit.
  The sample is as unpredictable as before, since its beacon value is only revealed later.
- **Spacing acceptances** saves a fifth of the replicas' CPU time and no round time. The interval is
  1/32 of the time to the deadline, and zero once the round could seal, so no header misses its round.

A delta read used to reveal a silent aggregator before the upload did. The 28 machine failures of
[the hedging experiment](client-hedging.md), repeated in the simulator, still lose none of 1,120 slots.

## The garbage collector

With 6,000 hosts, the requests in flight exceeded the threshold of 50,000 young objects in almost
every round. Each collection freed fewer than 100 objects, and stalled an aggregator for 60 to 90 ms,
the leader for 80 to 100 ms and a host process for 150 ms. The threshold now grows by 100 objects per
connection, up to 400,000. The price is that cyclic garbage can grow as much before it is freed.

In three rounds with 4 KB updates, no process then collected. In one run each on the busy machine,
the hosts' CPU time per round fell from 7.8 to 6.4 s and the servers' from 10.6 to 10.0 s. The median
round, 2.19 against 2.06 s, is within the noise.

## TLS

Clients logged `Future exception was never retrieved`. Neither a reset nor a cancellation alone
reproduced it. It takes both: a hedge cancels an attempt in the one iteration in which uvloop has
failed the handshake's future and still waits for another. Clients now use the servers'
[TLS layer](client-limits.md), whose connections share one `MemoryBIO` per direction, so that a
message is encrypted with one call instead of two per record.

| 200 connections, client and server in one process, busy machine | Before | After |
|---|---|---|
| CPU for a 100 KB echo, µs | 1,137, 984, 1,130 | 991, 937, 791 |
| Resident memory, MiB | 199, 201, 201 | 126, 127, 126 |

Rounds with TLS hardly changed: 0.42, 0.35, 0.44 s at commit `2550284` against 0.41, 0.45, 0.43 s at
`80abe73`. A third of an aggregator's event loop is then encryption and its socket calls. One more
copy of the plaintext was removed afterwards, and not timed.

## Not built

| Idea | Why not |
|---|---|
| The delta in the reply to the upload | It delays "accepted" until the commit, and leaves the bytes on the aggregator. |
| A delta request that waits at the aggregator | It saves one round trip and no CPU time. |
| Computing a complete round's result before its seal | At most 15 ms, and only for rounds that seal before their deadline. |
| Tuning the client further | A host runs about 20,000 bytecodes per round, and no function has over 3% of them. |
