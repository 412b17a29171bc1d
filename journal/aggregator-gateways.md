# Gateways for aggregators

## Problem

Replicas had [gateways](gateway-processes.md), and were still the suspects for three missed targets. On 32 idle cores, all three were limited by one aggregator's event loop:

| Load, one run each | Result | That event loop |
|---|---|---|
| `round_overhead`, 600 and 6,000 hosts | 0.39 and 2.79 s | 0.25 and 2.0 s per round |
| 20,000 hosts in 5 s rounds | A third of the slots, then timeouts and refused connections | About 450 µs per contribution. The round leaves it 185 |
| `launch.toml` | 77% of the slots | 0.7 cores on average, a fifth of that for TLS handshakes |

## Options

| Option | Gain on that loop | Decision |
|---|---|---|
| A shorter path through the HTTP server | A tenth of a 20 KB request | Done, and not enough |
| Signatures on a thread | At most 12%, and the thread would wait for the interpreter lock after each | Not built |
| TLS handshakes on threads | | Not built: all connections of a loop share two `MemoryBIO`s |
| [Shards by host](ingest-processes.md) | Divides all of it | Not built: repair, equivocations, sums and moves of stripes would span processes |
| Gateways without a ledger | 31%: 539 to 374 ms per second with 12,000 hosts, in one run each | Chosen |

A gateway does TLS, HTTP and the signature. The aggregator still decides every upload with the same code, and skips a signature only if the gateway's digest covers the
header and its own copy of the key. A call per upload would cost it as much as HTTP did, so uploads travel in batches. Their outcomes return separately, because one reply per
batch would let a delayed key hold up the others. Addresses take turns in a batch. Gateways add about 490 µs of CPU time per contribution, and take about as much from the aggregators.

## What went wrong

- **Refusals starved the next round.** With 20,000 hosts, the queue was in the gateways, where the seal's wait for slow writes did not see it. Late uploads were then checked and
  refused ahead of new ones, and rounds fell from 15,679 contributions to 3,599. Now 64 new updates that each waited 150 ms count as slow writes. One address can lengthen only
  its own queue, and a replayed header is no new update. With 12,000 hosts in 3 s rounds, every slot was then kept, in rounds of 4 s.
- **New hosts counted as readers.** A gateway's keys were up to a second old, so a joining host's first delta took turns on the link. A launch lost 1,328 slots in the two
  rounds of its first waves. An unknown credential now refreshes the keys, and the next launch lost 271 in all.

## Results

On 32 cores, against the code before these changes and those to [requests](cost-of-a-request.md). *Quiet* machines waited for their host for 1% of their time or less, and the
*contended* one for 3 to 29%. Only its runs alternated. Flower's are in the same batches of runs as the others of their column.

| | Before, quiet | After, quiet | Before, contended | After, contended |
|---|---|---|---|---|
| Round of 600 hosts, s | 0.39 | 0.33, 0.34; 0.46 without gateways | 0.48, 0.53, 1.14 | 0.36, 0.49, 0.38 |
| Flower | 0.55 | | 0.64, 1.29, 0.70 | The same runs |
| Round of 6,000 hosts, s | 2.79 | 2.29 | 6.63 | 3.07, 2.15 |
| Flower | 8.2 | | 9.3 | The same run |
| Servers' CPU per audited contribution of 6,000 hosts, µs | 4,100, in an earlier run | 3,435 | | |
| `launch.toml`, 95% lean: goodput; status p99, s | About 0.74; 2.6 | 0.964; 1.56 | | 0.909; 1.62 |
| 20,000 hosts, 97% lean: share of the slots times the rate of rounds | Below 0.3 | 0.51, and falling | | Rounds of 6 to 35 s |

The quiet runs preceded both fixes above, and no load test among these ran the history checker. With 20,000 hosts and the fixes, the contended machine kept 98% of the slots for four
rounds, and then fell into timeouts. Abandoned requests keep their connections, so that also started more gateways.

## What limits each row

- **Rounds of 600 and 6,000 hosts.** The aggregator's loop still takes 0.20 and 1.4 s. Three and eight times Flower would be 0.18 and 1.0 s for the whole round.
- **20,000 hosts.** That loop takes 207 µs per contribution with 6,000 hosts: a third for its own uploads, a third for relays and sums, and a fifth for the ledger. The commit takes 0.65 s,
  and the leader stalls for 0.26 s. Only shards by host would divide the rest.
- **CPU time.** Of 3,435 µs, the followers' gateways take 1,197, aggregators 801 and their gateways 489, the leader 338 and its gateways 254, and the followers 303. The roofline is 320.
- **Status in a launch.** 400 readers share a process, and OpenSSL 3.0 takes 2.1 ms for a client's handshake. That alone is 0.85 s. The servers' share was not separated.
