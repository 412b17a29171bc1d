# Where an aggregator's CPU time goes

**Problem.** At 1.2 billion parameters and 600 hosts, 24 aggregators used 602 core-seconds per round, 25 each, and slices on one machine had predicted two thirds of that.
With 20 KB updates, three aggregators used 1,520 µs per contribution. The targets leave them about 13 s and 400 µs.

**Method.** `perf` for the kernel and the libraries, the CPU time of each thread job, and Python stacks of the event loop weighted by its thread's CPU time.
One group ran on separate two-core machines with the full size's load per aggregator: two stripes of 75 million parameters, 1,200 copies of 1.2 MB per round, an archive and a mirror.

## The profile

| Core-seconds per aggregator and round, of 21 | Measured | Roofline, estimated |
|---|---|---|
| Interpreter | 6.3 | 0.3 |
| Kernel | 4.9 | 0.5: one copy per byte sent or received |
| Compiled kernels: sums, leverages, the step, coding the sum | 3.7 | 1.1 |
| Ciphers and the archive's checksums | 1.6 | 0.4 |
| BLAKE3 | 1.5 | 0.8 |
| Copies and the rest | 3.0 | 0 |

**The wrong guess was page faults.** Those machines showed as much kernel time as user time, but most of it belonged to their network's tunnel, and faults took under 1% of an aggregator.

**The gap is code that runs with cold caches.** A relayed update costs 1.2 ms of interpreter time when one arrives every 20 ms. An upload's signature takes 195 µs among other work, and 125 µs in a batch.
The event loop woke 390 times a second, and the other threads 700 times.

## Large updates

| Change | Measured by itself | Before | After |
|---|---|---|---|
| The kernel collects a relayed record (`SO_RCVLOWAT`), and a record holds a whole stripe | Loopback shaped to 1.6 Gbit/s, per relay: context switches; the event loop, ms | 19; 1.83, 1.87 | 11; 1.61, 1.70 |
| A parity is built while its round is summed | Reading final rounds and the XOR, ms per second | 11.7 | 4.4 |
| A backup's sum is verified block by block, and no spare sum is kept | Resident memory, MB | 2,780 | 2,560 |
| Updates of up to 1.5 MiB are hashed on the event loop | Thread jobs per round | 1,200 | 0 |
| The scrubber pauses for six times the length of its pass, up to an hour | Calculated: its share of the time while a pass takes under ten minutes | Up to 91% | 14% |
| Pings only on idle connections; fewer probes, stall samples and disk measurements | An idle aggregator of a small cluster, side by side, with the link scheduler's tick removed too: wake-ups; ms per second | 120; 34 | 62; 25 |

The scrubber's gain ends as the backups grow: a pass of days leaves it at its full rate, which costs about 1 s per round.

**Together these did not show on separate machines.** Five aggregators took 16.3 to 26.1 s per round afterwards, and three took 21 to 26 before. Each figure follows its machine's stolen cycles, 7 to 20%.
That run also had the faults below.

**Admission never ended its congestion.** A queue counted as lasting if waits for a turn followed each other within the target delay, however short they were. After one slow write, hosts asked for turns, some
requests coincided, and their waits of milliseconds kept the aggregator congested on links that carried 15 of 200 MB/s. Each request for a turn also costs a sync, a read barrier and a forwarded header. Only refused or long waits count now.

**The peak of memory came after a rollback, not during it.** Logging each allocation showed four causes, each of one sum per stripe:

| Cause | Change |
|---|---|
| The oldest round became final before its new sum was stored, so its backup added all updates again | That sum is stored before its commit |
| Storing a later sum loaded the old one beside the rollback's | Both take the same permit |
| The newest sum stayed in memory until all older ones were stored | It is stored and released first |
| The sum to store was chosen before the pause for a delta's distribution | It is chosen after it |

With two stripes of 75 million parameters and 250 hosts, three aggregators peaked at 3.2 to 3.9 GB before, 3.2 to 3.7 GB after the first two changes, 3.0 to 3.6 GB after the third, and 3.0 GB after all.
They hold 2.4 to 2.7 GB otherwise. Each version ran once.

## Small updates

`scale.toml` without faults for nine rounds, with 6,000 lean clients. Three clusters ran at once on an idle 32-core EPYC, in three alternating runs.

| Version | Aggregators, µs per contribution | Goodput |
|---|---|---|
| a026b91f, nine clusters | 1,524 to 1,750, median 1,564 | 0.999 to 1 |
| The changes above, sums of up to 2 MiB at a time, and a cheaper HTTP layer | 1,384, 1,420, 1,425 | 1 |
| Also: uploads wait up to 100 ms for each other before they are checked | 1,161, 1,231, 1,236 | 1 |

The first version of that wait came after the checks, in the relay's queue. With 2,000 hosts on four busy cores, it and the larger sums took an aggregator from 380 to 254 ms per second, and waiting before the checks to 240.
The wait shrinks to a sixteenth of the time left, so it costs no slot. Rounds that seal when complete do not wait.

| Of the remaining 1,250 µs, by sampled stacks | µs |
|---|---|
| HTTP, sockets and the event loop | 350 |
| Following the ledger, three times | 145 |
| Decisions, pending updates and their waits | 155 |
| Relays, without hashing | 115 |
| The signature | 110 |
| Hashing three copies | 100 |
| Writing three copies | 105 |
| Sums, leverages and validation | 85 |
| Reports and background tasks | 85 |

The signature, the hashes, the writes and the sums alone are the 400 µs of the target. Shards by host would divide this work without reducing it, so they were not built.

## Tried and dropped

| Idea | Result |
|---|---|
| Huge pages for the interpreter's heap | 4% of an aggregator with small updates, against its two peers in the same run; nothing per relay |
| No limit on a relay's unsent bytes | Three switches fewer, and no CPU time |
| Padding each write to whole blocks, so that none of it passes the page cache | 0.63 to 0.65 ms per update instead of 0.74 to 0.79, which is 0.7% of a round, for a new kind of record |
| Sums of 122 updates instead of 61 | No gain. A record takes 18 ns to decode and 37 ns to add, which is 1.4 cycles per entry |

## What stands in the way

No single item exceeds a tenth of an aggregator's time. These were estimated from the profile, and not built:

| Idea | Estimate | Price |
|---|---|---|
| Send the third copy of six updates at once | 5% | Repair would fetch what is still queued, and a slow second member needs a hedge |
| One member verifies a backup, and the others compare their bytes with it | 3% | A member would vouch for another |
| An aggregate digest over int32 | 2.5%, and a tenth of the time from the seal to the commit and of a rollback | A new manifest version |
| Replay only the moments of committed rounds | A tenth of a rollback | A second optimizer kernel |

The seal to the commit and a rollback are bound by the same kernels: 11 ns per parameter for a result, and 3 more to decode a stored sum. With 150 million parameters per core, four rounds and the replay before them take an estimated 13 s on an idle core.

## Memory while a member is replaced

Two stripes of 75 million parameters, 250 hosts and 25 s rounds on four busy cores. One aggregator's disk was erased after 105 s, and a later round was rolled back. Each version ran once.

| Version | The replacement's peak until it reached the head, GB |
|---|---|
| The head's state is downloaded into its own arrays, one large stripe at a time | 4.3 |
| Also: a snapshot precedes the step, a final snapshot is copied between files, and backups and compaction share one budget for sums | 3.3 |

Its peers peaked at 3.1 to 3.2 GB, because a step copies a state that a download has pinned. One reached 3.7 GB when such a copy coincided with the rollback.

**Not solved:** the rollback reached the replacement before it had a final snapshot, and it peaked at 5.1 GB. It replayed from the initial state with several sums allocated, and then downloaded the head beside its older state.
The budget also omits the replays that rebuild an old delta or state, and a mirror's copy of the weights.
