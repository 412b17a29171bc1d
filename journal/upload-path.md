# The aggregator's upload path

## Problem

After [the first work on round overhead](round-overhead.md), each aggregator's event loop spent
1.1 ms per host that it served, and the servers of 6,000 hosts took 2,371 MB. Its profile was 46%
interpreter, 14% socket writes, 8% socket reads, 7% copies and 6% signatures and hashes. Relays
caused about a quarter of it. The memory held bodies that had been read and waited for the relay.

Unless a row says otherwise, figures are from an idle 32-core AMD EPYC virtual machine: the median
of 10 rounds of 600 hosts, or of 2 rounds of 6,000, in alternating runs. Each table has its own
machine, so compare within a table only. Changes that share a row were not timed separately.

## Processes or threads

Several receiving processes per aggregator would divide all per-upload work. Two independent
clusters of 300 hosts that run at once bound their gain, because they divide every server in two
with no coordination.

| | Round, s |
|---|---|
| One cluster of 600 hosts | 0.30, 0.27, 0.27 |
| Two clusters of 300 hosts | 0.19, 0.18, 0.20 |
| Only the disk: 180 MB at the 1.3 to 1.7 GB/s of three `dd bs=4M oflag=direct,dsync` | 0.11 to 0.14 |
| The target, a quarter of Flower's time | 0.125 |

The target is at the roofline of the one disk that the three copies share, so neither design reaches
it. A receiver also needs Numba to validate payloads, an estimated 170 MB for each of six or more
processes, and the limits per client address would have to span processes. We kept one process and
did not build receivers. They remain the way to gain more on separate disks.

## Less copying, and backpressure

- A large peer message announces its size, and the kernel copies it to its final buffer.
- The member that verifies an update computes its record checksum for the whole group.
- Screens read a round in file order, with one system call per batch.
- A body stays in the kernel while too many bytes await their quorum. Lowering `max_upload_bytes`
  would not do: slow clients hold that share while they send. A slow minority must delay nothing,
  so only undecided writes count.

| Variant | 600 hosts, s | 6,000 hosts, s | Event loop at 6,000, s | Servers at 6,000, MB |
|---|---|---|---|---|
| Before | 0.30, 0.27, 0.27 | 2.42, 2.35, 2.42 | 1.77, 1.69, 1.69 | 2,051, 1,966, 1,942 |
| All four; 16 MiB and 8 uploads per iteration | 0.27, 0.26, 0.28 | 2.39, 2.49, 2.17 | 1.87, 2.01, 1.73 | 1,454, 1,468, 1,490 |
| With 6 MiB | 0.32 | | | |
| With 32 uploads per iteration | 0.27 | | | |
| With 32, and 2 MiB fragments | 0.26 | | | |

This saved a quarter of the memory and no time. The wrong guess was that fewer copies would shorten
the event loop's work. Pacing made batches smaller, and a round of 6,000 hosts took 326 ledger
entries instead of 134. The later tables also include the leader's spacing of `Accept` entries.

## Relays on threads

A batch of 512 KiB or more now leaves on a blocking connection of its own, so the copy into the
socket and the encryption run without the interpreter lock. Receiving stays on the event loop:
Python's TLS reads return 16 KiB at a time, and a thread would take the lock after each.

| Variant | 600 hosts, s | Event loop at 600, s | 6,000 hosts, s | Servers at 6,000, MB |
|---|---|---|---|---|
| Before | 0.28, 0.28, 0.32 | 0.196, 0.201, 0.223 | 2.36, 2.07, 2.14 | 1,548, 1,500, 1,489 |
| 32 MiB and 32 uploads; fewer judgements and cheaper waits; uninitialized buffers; eviction during screens | 0.31, 0.25, 0.24 | 0.187, 0.168, 0.159 | | |
| The same with threads | 0.25, 0.27, 0.25 | 0.149, 0.166, 0.147 | 2.07, 2.01, 2.05 | 1,818, 1,855, 1,838 |
| Threads, 12 requests per iteration | 0.25, 0.23, 0.23 | 0.156, 0.147, 0.143 | 2.00 | 1,681 |
| Threads, 4 batches in flight instead of 2 (dropped) | | | 2.04 | 1,890 |

On 16 busy cores, one run each, the event loop took 0.325 s, then 0.301 s with fewer judgements and
cheaper waits, then 0.227 s with threads. On the idle machine, threads alone shorten the event loop
by a tenth, and their effect on the round is within the noise.

With 6,000 hosts, the event loop fell from 1.71 to 1.37 s, and the round only from 2.14 to 2.05 s.
The loop and the disk (1.1 to 1.4 s) are now each busy for about two thirds of a round. A member
writes and syncs one batch at a time; overlapping the two, and direct I/O, were not tried.

## Pacing trades time for memory

The row with 12 requests per iteration changed the scheduler of every node. Pacing only uploads, in
`backpressure.py`, did not repeat its gain:

| Variant | 600 hosts, s | Servers, MB |
|---|---|---|
| Uploads wait only at a full backlog (`e1ff81a`) | 0.26, 0.27, 0.25 | 1,161, 1,170, 1,209 |
| 12 uploads per iteration (chosen) | 0.28, 0.27, 0.29 | 1,110, 1,141, 1,126 |

Each paced run directly followed a large run, which may have slowed it. Pacing stays for its memory.
Unpaced, two rounds of 6,000 hosts already took 1,855 MB, against a target of 2,094 MB.

| Hosts | Variant | Rounds | Median, s | Worst, s | Servers, MB |
|---|---|---|---|---|---|
| 6,000 | Paced, two runs | 5 | 2.37, 2.22 | 2.79 | 1,820, 1,659 |
| 10,000 | Paced | 3 | 4.04 | 4.59 | 1,959 |
| 10,000 | Unpaced, on another machine | 3 | 3.40 | 6.82 | 2,360 |

Runs of two rounds end before the audits reach their steady rate, so they understate a round.

## Failures

Pacing first used one queue for all clients, ahead of authentication, so an upload could wait behind
a thousand requests of one anonymous address. Each address now has at most 12 requests in that
queue. The figures above predate this change.

The first threaded sender left up to 1 MiB unsent in the kernel, where its progress is invisible.
On a link of 500 KB/s, every large batch then timed out. The limit is now one fragment of 256 KiB,
as on the multiplexed connection.

## The timeline of a round

The sections above left 0.28 s for 600 hosts, and took the disk for the roofline. Every process then
recorded its calls on the monotonic clock. Medians of 18 rounds on 20 cores of a busy machine:

| Stage | Milliseconds after the opening |
|---|---|
| Hosts hold their base, and have sent their upload | 30, 50 |
| An aggregator reads its uploads | 5 to 186 |
| Its last update is durable, and summed | 239, 249 |
| Seal, commit | 248, 269 |

The 70 ms before the first `Accept` were no idle time: that entry waits for a quorum write, which
takes about ten iterations of 5 to 20 ms. The event loop ran for 65% of a round, waited for the
interpreter lock for 23% and idled for 13%. Updates of 2 KB still took 0.13 to 0.17 s, so the
interpreter's work per update alone is at the target.

## The disk was not the roofline

Three processes that each write 300 MB and sync after every write, one run each:

| Method | 2 MiB writes, GB/s | 8 MiB writes, GB/s | CPU for the 8 MiB writes, s |
|---|---|---|---|
| Page cache | 0.56 | 0.60 | 3.78 |
| Page cache, evicting what is synced | 1.56 | 1.68 | 0.96 |
| Direct I/O | 1.19 | 2.10 | 0.07 |
| Direct I/O from huge pages (chosen) | 2.37 | 4.90 | 0.04 |
| The same, preallocated and on two threads | 2.63 | 5.00 | 0.05 |

A request to this disk holds 254 memory ranges, which is the likely reason why ordinary pages, and
`dd`, measure so much less. Only whole blocks bypass the cache, so the file format is unchanged, and
all eviction code is gone. The price is a copy into the staging buffer under the interpreter lock.

## Each change of the second pass

Each row adds to the one above: 600 hosts, medians of 14 rounds, three alternating runs on the idle
machine. Changes that share a row were not timed separately.

| Change | Round, s | Worst, s | Aggregators' CPU, s | Servers, MB |
|---|---|---|---|---|
| Before (`25cb95d`) | 0.285, 0.293, 0.274 | 0.40 | 0.94 | 1,136 |
| Direct I/O | 0.306, 0.280, 0.270 | 0.34 | 0.82 | 1,194 |
| 4 batches in flight instead of 2; 32 uploads per iteration instead of 12 | 0.282, 0.260, 0.247 | 0.40 | 0.78 | 1,293 |
| A body is read into its final buffer; an upload waits once, and not for a permit | 0.265, 0.267, 0.235 | 0.48 | 0.77 | 1,288 |
| One blocking send per batch; 64 updates per kernel call | 0.238, 0.252, 0.244 | 0.36 | 0.72 | 1,273 |
| Writes follow each other without the event loop; a lock per round; updates in memory are summed first, and kept for screens; lingering | 0.238, 0.253, 0.244 | 0.32 | 0.75 | 1,484 |
| Screens of a small model start at once; no lingering (`e1aa2b3`) | 0.221, 0.218, 0.226 | 0.29 | 0.70 | 1,239 |

- **Direct I/O alone gained no time**, and made 6,000 hosts worse off in one respect: a sum that fell
  behind read the rest of its round from the disk, and the commit came 440 ms after the seal. Summing
  all updates in memory first, in one job, brought that back to 25 ms.
- **Two batches in flight** were both taken by the round's first, tiny batches. Most relays left only
  after the last upload had been read.
- **The group commit** shows no gain of its own at 600 hosts. Its row took 6,000 hosts from 2.01 to
  1.80 s, in one run each on the busy machine.
- **Keeping updates for screens did nothing at first.** Screens yielded 333 ms to the distribution of
  a delta that the replicas distribute, and the updates were displaced by then. A round's screens
  now take 60 ms instead of 280, and read nothing.

| Final comparison, alternating | Before (`9f9a9da`), s | After (`4845e13`), s | Flower, s |
|---|---|---|---|
| 600 hosts, on a machine with busy neighbors | 0.45, 0.42, 0.37 | 0.35, 0.35, 0.27 | 0.96, 0.95, 0.72 |
| The same with TLS | 0.63, 0.59, 0.46 | 0.49, 0.46, 0.38 | |
| 6,000 hosts | 2.31, 2.23, 2.27 | 2.45, 1.87, 1.76 | 8.16, 9.44, 10.09 |

The servers of 6,000 hosts take 2,007 MB instead of 1,828. Both speed targets remain missed.
`benchmarks.real_size` with 100 hosts and stripes of 409 KB took 1.77, 1.64, 1.62 s per round before
and 1.65, 1.71, 1.57 s after. A failover took 0.38 to 0.48 s before and 0.42 to 0.45 s after.

## Tried in the second pass

Unless a row has three figures, it has one or two runs on the busy machine, which resolve about 10%.

| Idea | Result |
|---|---|
| 4 or 8 requests per iteration, for lower latency | 0.31 and 0.24 to 0.27 s against 0.21 s with 32. The event loop's CPU time grows by up to half. |
| 64 or 200 requests per iteration; 8 batches in flight | No gain; 200 is slower. |
| A batch lingers up to 8 ms for more updates (`a31324a`) | 0.265, 0.231, 0.234 against 0.242, 0.221, 0.236 s without: removed. |
| A switch interval of 0.2 or 50 ms | No gain. |
| Pinning an aggregator to three cores, or to one | No gain, and slower. |
| CUBIC instead of BBR for relays | No gain. A send ends within 5 ms; its answer is what takes long. |
| Verifying signatures without releasing the interpreter lock | No gain. |
| One kernel call on a thread for an iteration's signatures (prototype in `experiments/batched_signatures.patch`) | 600 hosts: 0.240, 0.228, 0.238 against 0.265, 0.231, 0.234 s. 6,000 hosts: 1.76, 1.63, 1.64 against 1.96, 1.75, 1.85 s. Dropped: it reaches no target, calls a symbol of PyNaCl's private library, and is a second path for a security check. |

Kernel TLS is not available in this machine's kernel or in Python 3.11. Receiving processes are still
not built. They would take over about half of the event loop's time, but the work that each member
does per update stays, and downloads and the limits per address would have to span processes.

## Failures of the second pass

- An `asyncio.Lock` guarded each segment. Once writes had queued behind its opening, it resumed one
  per iteration and the queue never emptied: a write waited up to 90 ms for an idle disk.
- Writes became cancellable with their callers. A cancelled opening released the segment's lock while
  its thread went on to recover the file, which could truncate acknowledged records. A review found
  it, and the lock now lasts until the thread ends.
- The same review found that a file system may open a file for direct I/O and then refuse the
  alignment, that cached updates could outlive their round, and that a pause of the process
  interrupted a blocking TLS read, which then looked like a timeout. All are fixed.
