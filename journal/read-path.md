# The read path

## Problem

3,000 readers must see a p99 under 0.25 s for status and proofs, and add under 10% to a round. The
first measurement gave 0.28 to 0.36 s, and 25% and 77%.

All figures below are from 16 virtual cores (the first profile: 18) of a 32-core EPYC at a load
average of 24 to 73, the micro-benchmarks from other, equally busy cores. Absolute times are
therefore high, and only figures from one table compare.

## Where the time went

The readers make about 1,900 requests a second to the replicas, and download 650 checkpoints of
401 kB. CPU seconds per round in the first profile, one run each:

| Processes | Without readers (1.18 s rounds) | With readers and a profiler (1.45 s) |
|---|---|---|
| Hosts | 10.1 | 10.1 |
| Aggregators | 3.5 | 3.9 |
| Replicas | 1.8 | 3.0 |
| Readers | | 3.0 |

Most suspects were wrong guesses:

| Suspect | Finding |
|---|---|
| Replies are encoded again | 1.6% of a replica's samples. A certificate takes 1.7 us in MessagePack, but 94 us in JSON |
| Proof trees are rebuilt | Once per final round and replica: 1.0% |
| Certificates | Cached: 0.7% |
| Read barriers | Status, certificates and proofs take none |
| Copies of checkpoint bytes | None before the kernel: a reply is a view of the weights |
| Status is rebuilt after each entry | 4.3%, or 0.7% of all CPU. Left alone: sharing it across entries would show stale blockers |

Two costs remain. The load generator took twice as much CPU as the servers spent on it. And a request
that arrives alone costs six times as much as one in a burst (512 against 85 us). 57% of that is in
the interpreter and 23% in the kernel. Cold caches are the likely cause; the machine has no counters
to confirm it.

## The method

- The readers' processes get a fifth of the cores, which nodes and hosts use in neither arm. Real
  readers do not run on the hosts' machines. `--reader-cores 0` shares all cores as before. An eighth
  was too little: the readers used 84 to 93% of two cores, so they measured their own queueing.
- Only the commits after the first finalization count. The first nine rounds have no checkpoint to
  download, and the reads after the last commit meet no round. Both made the figures look better.
- A run has 24 rounds instead of 40, and the result states the achieved request rates.

## Cost per request

Servers with trivial handlers ran side by side and received the same Poisson arrivals: 380 small GETs
or 130 downloads of 430 kB a second, which is one node's share. CPU microseconds per request, median
(quartiles) of 41 samples. Each row adds one change.

| Change | Small GET | Download |
|---|---|---|
| Before | 323 (282-363) | 505 (421-545) |
| A turn starts at once if nobody waits | 316 (273-365) | 495 (426-534) |
| Constant headers are formatted once | 314 (271-360) | 483 (422-525) |
| Parsed targets are cached | 283 (234-306) | 444 (406-497) |
| `FairShare` uses a `dict` instead of a `Counter` | 262 (239-301) | 435 (404-484) |
| Two traffic classes (below), a cost | 285 (247-321) | 451 (410-498) |
| Equal replies share their encoding, which pays only for JSON | 282 (242-320) | 456 (401-505) |
| Roofline: `epoll`, `recv` and `send` of constant bytes | 91 (80-106) | 295 (261-314) |

A lone small POST fell from 544 to 415 us. POSTs in bursts of 100 gained nothing: 95 against 95 us,
and 233 against 245 us with 100 kB.

Prototypes that were dropped, each against the server of its own series:

| Prototype | Small GET | Why not |
|---|---|---|
| Handle reads together every 20 ms | 300 to 281 | Adds latency to every sequential reader |
| Poll readers' sockets in a second `epoll` every 20 ms | 300 to 274; 324 with 10 ms | The same, and downloads cost 7% more |
| Run the handler without a task | 266 to 249 | `asyncio.timeout` needs a task |
| One task per connection | 266 to 253 | A task in memory for each idle connection |
| No scheduler, as an upper bound | 266 to 257 | Loses fairness |

The factor of six had suggested that batching would gain most. It did not: 20 ms collect only eight
requests, and the profile is otherwise flat.

## Round traffic before readers

All requests shared one queue, in which 2,000 readers' addresses got 2,000 turns before a host's.
They also shared `max_download_bytes`, so 128 slow readers of a large checkpoint, with one 4 MiB
segment each, could block every delta. POSTs, deltas, dataset chunks and dispute questions now have
their own queue and download budget. The worst-case memory for replies doubles.

2,000 readers request a checkpoint at once, and 0.15 s later a host starts sequential uploads.
Milliseconds, three alternating runs:

| Readers' turns per iteration | First upload | Second upload |
|---|---|---|
| One queue | 4,428, 776, 2,867 | 1, 2, 2 (the burst is over) |
| 32 | 412, 42, 436 | 44, 28, 58 |
| 16, chosen | 66, 5, 303 | 6, 8, 35 |
| 8 | 108, 337, 123 | 10, 16, 8 |

Slow readers of a large model can still delay other downloads of weights, including a joining host's.
Smaller segments under pressure were not built: each segment of old weights may need a rebuild, and
each segment of archived updates a 4 MiB block.

## Result

| Pairs of runs | Status p99, s | Proof p99, s | Round time |
|---|---|---|---|
| Readers on 3 of 16 cores | 0.12, 0.10, 0.12 | 0.22, 0.11, 0.13 | -2%, +25%, +14% |
| All 16 cores shared | 0.11, 0.16 | 0.17, 0.22 | +39%, +32% |

Other load on the machine moves these pairs more than the readers do. One run of 58 rounds, on a
memory file system, therefore switched the readers on and off every two rounds, 12 times each:

| Readers | Round, s (standard error) | Replica CPU per round, s | Aggregator | Hosts and referees |
|---|---|---|---|---|
| Off | 1.215 (0.022) | 1.75 | 3.81 | 9.21 |
| On | 1.380 (0.034) | 2.93 | 4.43 | 9.35 |

The latency targets are met. The round time rises by 14%, which misses its target on 13 cores: rounds
are CPU-bound, and serving the readers takes 1.3 cores, against a roofline of 0.4. That cost is fixed,
so its share should halve with twice the cores; this was not measured here. Old and new code were not
alternated on the whole benchmark, so the lower latencies cannot be credited to the code alone.

In a traced run, the replicas' stalls of 60 to 120 ms were mostly time in the kernel's run queue. The
first readers of a new final round also wait for its certificate: 66 ms at the median and 302 ms at
worst, of which loading the round takes 22 and 71 ms.
