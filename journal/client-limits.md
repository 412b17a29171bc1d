# Bounding what one client can take

## Problem

[The library review](library-review.md) left five ways for an anonymous client to starve a node under
default settings. A fix must not slow 10,000 hosts behind one address that upload 100 kB each.

## Memory

The event loop's TLS layer reads up to 512 KiB past a paused protocol, and its buffers never shrink.

| Option | Result |
|---|---|
| Charge those buffers to the address | Not built: legitimate hosts hold them too, and would be throttled |
| A non-blocking `SSLSocket` | Not built: two system calls per 16 KiB record |
| Our own layer over `MemoryBIO`, fed one record at a time | Chosen. It also lets each handshake step take a turn, so a delayed hello is paced |

With 400 loopback connections, in three alternating runs at a load average near 45:

| Server, per connection or upload | Before | After |
|---|---|---|
| Waiting TLS upload, KiB resident | 624, 623, 645 | 88, 85, 84 |
| Unfinished hello of 130 kB, KiB | 436, 436, 435 | 197, 197, 197 |
| After 100 kB TLS uploads, KiB | 260, 260, 262 | 92, 89, 97 |
| CPU for such an upload, us | 444, 422, 459 | 412, 431, 450 |
| The same in plaintext, us | 244, 253, 294 | 222, 266, 281 |
| A 7 MB echo between nodes, both sides, best of 20, ms | 52, 38, 55 | 51, 53, 56 |

The CPU differences are within the noise. The worst case found is now the long hello, which OpenSSL
buffers whole. A connection is therefore budgeted at 256 KiB, and connections get a quarter of the machine's
memory: at most 16 GiB instead of about 70 GiB. A lower cgroup limit replaces the machine's memory.

Two more amounts were uncounted. Bodies of 2 to 64 KiB now have a share of their own, because in the
bulk shares a poll would wait behind 20 MB updates. A download segment was charged 4 MiB, but was a view
that kept its whole stripe alive, so it is now copied out of objects above 8 MiB.

## Time

A CPU budget per second, as JSON has, would throttle legitimate readers behind one address on an idle
node. `FairScheduler` refuses nothing: it ends an address's turns for one iteration after 5 ms. A read that
waited takes a second turn before its reply is encoded. The first draft put each deferred task at the front
of its queue, which reversed their order and could starve those in the middle.

Long polls for entries and questions now use the keyed, paced waiting that duties already had.

## Rebuilds

Weights of non-final rounds and open disputes have their own queue, which the ledger bounds. An auditor that
chooses an old contribution still uses the public queue, so that queue and the two other limits on
uncached reads are divided by address. Such an auditor can wait behind 16 rebuilds of a noisy address.

## Large legal bodies

A turn ended when its task first suspended, which for a long body is before it is received or decoded. One
address kept 64 connections per replica busy with 4 MB requests of four million ignored values. A run of 120
hosts then committed 1 round in 24 s instead of 12.

A lower size limit would only move the problem to the aggregators, whose uploads must be large. Charging only
failed requests misses replays of public signed data. So receiving takes a turn after each MiB, and decoding
takes a turn and has a time budget per address. Updates decode without a copy and never reach that budget.

Six such phases on a shared 32-core machine then gave 12, 10, 10, 12, 12 and 12 commits. The two with 10 ran at a
load average near 80, and lost some contributions too. Three of the six saw the leader change; the cause was
not found.

Readers that never read left megabytes each in the kernel's buffers, which no limit counted: 1,500 of them were
served at once, and one round got 54 of 120 contributions. With at most 256 KiB unsent per connection, they fill
their address's download share at 336. Three of four such phases then lost nothing; the other ran at that high load.

## One key that floods

One key kept 120 requests of 256 copies of an old pass in flight. Each was cheap, but the leader reached a majority
in about 50 ms instead of 4, and so handed over, again and again. Fairness by address does not help when the
fleet shares an address, and a lone address may use all idle time.

| Option | Verdict |
|---|---|
| A rate for all of a key's requests | Not built: rounds that seal when complete have no lower bound on their length, so no rate fits |
| Refuse requests without effect beyond a rate | Not built: the cost is spent once the lack of effect is known, and a refusal invites the next request sooner |
| One budget per key | Not built: headers and passes are public, so anybody could exhaust it and delay the key's retries |
| **Delay those replies, by address and key** | No reply changes, so no client or checker had to |

`python -m benchmarks.fleets --synthetic --case resent-passes --rounds 20` on one 8-core virtual machine, alternating:

| Seed | Limit | Goodput | Leader changes | Turnaround p50, p99 in s |
|---|---|---|---|---|
| 1 | Off | 0.987 | 3 | 0.30, 0.62 |
| 1 | On | 0.995 | 1 | 0.16, 0.42 |
| 2 | Off | 0.990 | 3 | 0.21, 0.56 |
| 2 | On | 0.998 | 0 | 0.11, 0.39 |
| 3 | On | 0.999 | 0 | 0.11, 0.39 |
| 1, without the key | On | 0.997 | 0 | 0.10, 0.38 |

The log of the one remaining change was not kept, so its cause is unknown. The case `silent-auditors` scored 0.998
in 40 rounds there. Release 0.1.0 had scored 0.47 and 0.71 on these two workloads, under another harness.

A client that replays the statements of many keys has as many budgets. It needs no key for that, and only the limits
by address bound it.
