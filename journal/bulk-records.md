# The cost of a received and a relayed byte

**Problem.** At real size the servers receive 35 GB and relay 23.5 GB per round. In a slice with stripes of 1.2 MB, a relayed byte cost its sender 1.6 ns and its receiver 2.1 ns,
which is 113 core-seconds per round of a budget of 400.

**Method.** The real transport on loopback, thread CPU time, three runs each on four cores of a busy Xeon with VAES. Python 3.11 has OpenSSL 3.0.

| Part, ns per byte | |
|---|---|
| `ssl` into or out of a memory buffer, without a socket | 0.51 to 0.57 each way |
| AES-256-GCM of `cryptography`, which bundles a later OpenSSL | 0.14 |
| The kernel's copy, by subtraction | About 0.45 each way |

## Relays

| Option | Sender | Receiver | Verdict |
|---|---|---|---|
| TLS on a blocking socket: one system call per 16 KiB | 1.31 to 1.38 | 1.49 to 1.61 | Before |
| TLS into a memory buffer, and one send | About 1.05 | 1.5 | Estimated from the parts; not built |
| Kernel TLS | | | Neither this kernel nor Python 3.11 has it |
| No encryption, because every payload is checked against its digest | | | Rejected: a non-final update is not public |
| Records of 1 MiB under a key that TLS has carried | 0.71 to 0.96 | 0.97 to 1.14 | Chosen |
| The same, for batches of 40 times 100 kB (before: 1.24 and 1.34) | 0.67 to 0.77 | 0.78 to 0.82 | |
| The same with `SO_RCVLOWAT` | 0.73 to 0.78 | 1.00 to 1.02 | No gain on loopback; dropped |

TLS still authenticates both nodes and carries the replies. The record layer has no negotiation and no state but a counter. What remains is mostly the kernel's two copies.

## Uploads

A benchmark's hosts send at loopback speed, which hid the largest cost: a real host is slow, and every packet woke the event loop with cold caches.
The kernel now collects 256 KiB first (`SO_RCVLOWAT`). A timeout first lowers that threshold, so a slow sender keeps the same minimum rate.

| A body of 1.2 MB over TLS, server ns per byte | Before | After |
|---|---|---|
| 16 KiB at a time, at 100 Mbit/s | 6.85, 5.87, 5.83 | 3.38, 3.20, 3.21 |
| 64 KiB at a time, at 100 Mbit/s | 3.56, 3.51, 3.48 | 3.23, 3.11, 3.06 |
| At once | 1.63, 1.55, 1.69 | 1.63, 1.60, 1.51 |

Uploads stay on plain TLS, because they pass proxies.

## Wake-ups

An idle aggregator took 4.7% of a core, a ninth of it for the pings of its connections. They now share one timer grid, and read `TCP_INFO` only after a large message.
A relayed update woke all four senders of each of three queues, and now wakes one. These two were not timed by themselves.
