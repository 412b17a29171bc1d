# The overhead of a round

## Problem

The baseline took 0.52 s for a round of 600 updates of 100 KB. The target was a quarter of Flower's
time on the same machine. Flower had taken 0.76 s in an earlier measurement, and took 0.58 s when it
ran alternately with these variants. The target is therefore 0.15 s, and it is missed.

## Each change

Each row adds to the one above. The figures are medians of 10 rounds from three alternating runs on
an idle 32-core AMD EPYC virtual machine. Equal runs differ by up to 15%, so only the CPU times
resolve the small steps. Changes that share a row were not timed separately.

| Change | Round, s | CPU of the three aggregators, s | Server memory, MB |
|---|---|---|---|
| Baseline | 0.65, 0.52, 0.49 | 1.27 | 1,400 |
| [HTTP on llhttp](http-engine.md), allocator thresholds, 181 audits instead of 322 | 0.44, 0.50, 0.42 | 1.05 | 1,243 |
| Evict summed updates from the page cache; judge only the pending updates that an entry affects | 0.42, 0.40, 0.39 | 1.05 | 1,239 |
| XXH3 checksums; 16 updates per kernel call; one read per record | 0.36, 0.35, 0.30 | 0.91 | 1,236 |
| Relay payloads without copying them into a message | 0.35, 0.34, 0.34 | 0.84 | 1,153 |
| Serve a new delta from a peer's copy; seal with the last acceptance; no repair during writes; pace requests | 0.34, 0.27, 0.31 | 0.85 | 1,141 |

With 6,000 hosts, one run each, the last three rows took a round from 4.57 to 2.87 s, the servers
from 2,688 to 1,976 MB, and failed requests from 1,793 to 0. The slower run already had the pacing
of requests and the batched sum.

- **The interpreter lock mattered more than the work.** Worker threads released it about 2,200 times
  per round, once per checksum, read and kernel call, and each return can stall the event loop. A
  variant without checksums bounded their cost (0.39 to 0.33 s), and one without screens as well
  gave 0.25 s. Both now work on whole batches or keep the lock.
- **New page cache is expensive in a virtual machine.** Writing and syncing 100 KB cost 367 µs of
  CPU on untouched memory and 35 µs on reused pages. Each write therefore frees the pages of updates
  that are already summed, except on the member that will screen the round.
- **The slowest member of a group delayed a third of the hosts.** A majority commits, but its hosts
  waited for it to compute the delta itself.
- **Repair raced with slow writes.** A write that took over 100 ms looked like a lost relay. The
  duplicates can make finalization rewrite the whole round, which the first profile showed.
- **Waiting uploads sat in the process.** A connection now reads 4 KB until its request has its turn.

## Tried and dropped

| Idea | Result |
|---|---|
| Direct I/O | 1.8 to 4.0 GB/s against 1.6 to 3.1 GB/s on reused pages, in a microbenchmark. The disk is not the bottleneck, and screens would read every round from it. |
| Evict on the screening member too, and screen in file order | No gain: 1.82 and 1.93 against 1.73 and 1.91 CPU seconds, on a loaded machine. |
| Data directories in memory, to find the disk's share | 0.43 s against 0.39 s, one run. Every page is new. |
| Pacing requests, alone, with 600 hosts | 0.38, 0.36, 0.44 against 0.39, 0.36, 0.42 s. It stays for the memory bound. |

A wrong guess was that one cause would dominate. After the changes, the profile of an aggregator's
event loop is flat: 46% interpreter, 29% kernel, 9% copies and allocation, 5% signatures, 2% hashing.

## Ten rounds hid a bottleneck

With 20 rounds, the pace fell to 0.44 s from the ninth on. Screens ran one round at a time, took
longer than a round, and reached the backlog bound of 8. The benchmark now measures 20 rounds, and
up to three rounds are screened at once. The tables above predate this.

| Variant, 20 rounds | Round, s | One aggregator's event loop, s |
|---|---|---|
| One screen at a time | 0.41, 0.44, 0.45 | 0.23 |
| Three at once (chosen) | 0.33, 0.32, 0.39 | 0.23 |
| The same, reading a batch with one system call in file order | 0.32, 0.33, 0.35: within the noise, dropped | 0.23 |
| Flower, alternating with these | 0.62, 0.50, 0.49 | |

These variants still had one screen at a time, so the time from opening to commit is the fair figure:

| Variant | Opening to commit, s | Event loop, s | Decision |
|---|---|---|---|
| Unchanged | 0.34, 0.29, 0.31 | 0.22 | |
| Verify uploads in batches on a thread | 0.39, 0.37, 0.35 | 0.20 | Slower: dropped |
| Huge pages for the heap | 0.33, 0.33, 0.32 | 0.23 | No gain |
| Evict on the screening member too | 0.32, 0.29, 0.30 | 0.22 | Screens slow down, to 0.49 s a round |
| Two stripes on six aggregators | 0.29, 0.29, 0.27 | 0.20 | 640 MB more, and a request more per host |
| 24 host processes instead of 16 (one run) | 0.28 | 0.20 | The hosts are not the bottleneck |
| No screens (one run) | 0.28 | 0.21 | The most that cheaper screens could gain |

Single large runs vary widely between machines and versions. With one screen at a time, 6,000 hosts
took 2.87 s in 1,976 MB and 10,000 hosts 4.37 s. With three at once they took 3.17 s in 2,371 MB and
5.13 s, and with the dropped batched reads 6,000 hosts took 2.71 s in 2,166 MB. These runs did not
alternate, so whether concurrent screens cost time at that size is open.

Not built: carrying the next delta in the reply to an upload, which would save at most a fifth of
the event loop, and several receiving processes per aggregator, which the target needs.

[The upload path](upload-path.md) continues from here, and bounds the gain of receiving processes.
It also reverses two decisions above: direct I/O replaced the eviction of cached pages.

## Relaying against uploading to each copy

`experiments/direct_uploads.patch`, written for commit `b4304e4`, makes each host send its update to
all three members. One member then only asks the others whether they have it. The patch has no
failover, which favours it.

| Design | Round, s | One aggregator's event loop, s | Hosts' CPU, s | Server memory, MB | A host's upload |
|---|---|---|---|---|---|
| Relay (chosen) | 0.34, 0.27, 0.31 | 0.20 | 0.94 | 1,141 | 1 copy |
| Upload to each copy (6 rounds) | 0.46, 0.38, 0.43 | 0.36 | 1.36 | 1,064 | 3 copies |

Each member has to parse and verify every upload, where a relayed batch is trusted. A volunteer's
uplink is also the scarcest link: 20 MB at 20 Mbit/s take 8 s once and 24 s three times.

## After link priorities, gateways and the contribution table

600 hosts with the real client, alternating with Flower on an idle 32-core EPYC: 0.372, 0.345 and 0.346 s against 1.07, 0.96 and 0.92 s, with no failed request. That is 2.8 times, on a day when Flower was slower than before.
The first acceptance comes 100 ms after the opening, the seal after 325 to 350 ms, and the commit 16 to 21 ms later. 6,000 hosts did not finish within the 55 s that the run allowed, so they have no figure.

Each aggregator's event loop works for 230 to 240 ms of that round. Its profile, sampled by thread CPU time on a busy machine, is flat:

| Share of the loop | Work |
|---|---|
| 9% | Signatures |
| 15% | Digests, checksums and validation |
| About 25% | HTTP and sockets |
| 12% | Following the ledger |
| The rest | Decisions, relays and reports, none above 4% |

Processes that take over HTTP, signatures and validation would remove about 29% by estimate, and persistent streams about 15%. Neither reaches a target alone, and neither was built; only shards by host divide all of it.
The real client's 2,250 µs are a third aiohttp and a quarter the program.
