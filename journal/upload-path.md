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
