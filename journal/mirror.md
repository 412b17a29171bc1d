# Deltas and weights come from a public bucket

**Problem.** At 1.2 billion parameters, the servers sent 600 hosts 11.8 GB per round, and each joiner 4.8 GB, which took 412 s at 100 Mbit/s.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a client finds an object | It asks an aggregator, which names only what is uploaded | Deriving the URL: hosts would race the upload, and a CDN keeps the 404. Delaying the commit until the upload: rounds would wait for the mirror |
| Who uploads a delta | Every member, under its own name | One member: hosts wait for the slowest one or for a takeover. One name: some stores allow one write per key and second. The two further copies are 0.3% of the old traffic |
| Who uploads weights | One member, with a takeover | Three copies would be 3% of the old traffic |
| The code for weights | Zstandard on byte planes, in parts that their digest names | The sums' rANS code tabulates a block's values, and weights have too many. Canonical bytes are unnecessary here |
| When to leave a slow mirror | One object probes the aggregators, and must be eight times as fast | Leaving once a hedge wins: at 10 Mbit/s its parallel ranges would win on a healthy mirror, by calculation |
| How status learns of a private bucket or a slow CDN | The aggregator counts who still downloads from it | Reading its own mirror shows only the servers' route to it |

## Measured

The bucket was SeaweedFS behind `benchmarks.distant_bucket`, which adds 100 to 200 ms to each request. The machine was shared and heavily loaded. No real cloud bucket or CDN was available.

**Turnaround.** `benchmarks.real_size --parameters 150000000 --stripes 3 --hosts 24 --rounds 3 --round-seconds 8 --download-mbit 12.5`, at which a delta takes 1.6 s as at full size. Medians of three alternating runs on four cores:

| Seconds | Aggregators | Mirror | Mirror, and prefetch from the deadline on |
|---|---|---|---|
| Seal to commit | 1.88, 2.24, 1.90 | 2.11, 1.89, 1.80 | 2.35, 1.87, 2.34 |
| Commit to a received delta | 1.61, 1.62, 1.62 | 1.77, 1.76, 1.73 | 0.76, 0.83, 0.88 |
| Seal to verified weights | 3.59, 3.97, 3.61 | 3.91, 3.68, 3.55 | 3.12, 2.70, 3.25 |
| Megabytes that aggregators served | 235 | 0 | 0 |

The mirror by itself costs one request's latency. The prefetch gains 0.9 s, the time in which the members hash their states and commit. What is left is the link's 1.6 s and the optimizer step.
With 600 hosts in one overloaded process and one stripe, every host probed the aggregators in the first round, and 0.7% of the bytes came from them in the rounds after it.

**A join** of SmolLM2-135M-Instruct at its import, through `WeightsCache.load_weights`:

| | Aggregators | Mirror |
|---|---|---|
| Megabytes | 538 | 200 |
| Seconds at 100 Mbit/s | 44.5, 43.4, 43.7 | 16.2, 16.8, 16.5 |
| The servers' core-seconds meanwhile, of which idle nodes take about 0.1 per second | 4.4, 4.1, 4.7 | 1.9, 1.3, 1.3 |
| Seconds on loopback without a limit, once | 2.7 | 3.5 |

Compact weights take 1.48 bytes per parameter at the import, and 1.74 after 64 rounds (`benchmarks.sum_size --warmup-rounds 64`), because deltas fill the low bits that bfloat16 left empty. A longer run was not measured, and will need more.
Each way takes about 10 ns per parameter. At full size, 1.74 bytes and 14 deltas give 2.4 GB, or 3.2 minutes; the servers upload 190 MB per round, 1.6% of what they sent. Both are calculated.

## What failed

- A cancelled load dropped its mirror transfers, so a slow link that every round interrupts lost its progress. A transfer now holds its permit itself, and outlives the load.
- Hosts that share a cache resume each other's transfers, which raised `KeyError`.
- A review found that a prefetch which no load claimed could hold every permit for as long as a mirror trickled. It now has its own permits, and ends after a round. An object's size and name were also unchecked.
- nginx's `proxy_cache_lock` polls every 500 ms, which showed as latency of the mirror.

- The mirror's URL was unsigned, so a compromised aggregator could make clients send a GET to a port on their own machine. The owner now signs it, and the signature is a setting. In the manifest, the URL could never change; an order would have needed a ledger revision and a read by every client.
