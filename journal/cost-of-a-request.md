# The cost of a poll and a pass

## Problem

With 6,000 audited hosts, the replicas' gateways spent 1,438 µs on each contribution, which causes 2.3 polls and 1.4 passes. The signatures, at 65 µs each, are the roofline.
A small POST costs the server about 50 µs in a tight loop, and a poll 240 µs inside its task and 140 outside. The profile is flat: most of the difference is cold caches.

## What was changed

| Change | Measured by itself |
|---|---|
| `LruCache` on an `OrderedDict`. A plain dictionary finds its first key behind all deleted ones | 28 to 0.9 µs per insertion into the full cache of signatures |
| A shorter path through the HTTP server, and one TLS record per small reply | 93-101 to 75-89 µs per small POST, in three alternating runs |
| Later stages of passes wait after their first batch, not until a time. Each process's estimate of ledger time lags differently, so batches had missed their entry | 13 to 4.2 entries of passes per second with 6,000 hosts |
| A parked poll takes a later fetch of entries as its barrier | 3.7 to 3.0 wake-ups per poll |
| A request's first pass takes no further turn, and a batch has one wait | 4.3 to 2.2 wake-ups per request |
| Presences travel as integers | 2.6 µs per reported key on the leader before. The table of integers takes 0.12 µs, and took 0.33 while the index was in the high bits, where hashes collide |
| One gateway per 6,000 hosts, not 4,000 | Not timed. Each spends 35 to 45 µs per contribution on following the ledger |

## What was rejected

- **A persistent stream of duties.** It would save the request of each poll, but not building and writing its reply. From the profile that is about 170 of a poll's 280 µs, and
  8% of the servers' time (an estimate). It needs a second path through limits, failover and the simulator, and a fallback for proxies that buffer. Gateways scale
  with cores, and never limited a run. The [aggregator's event loop](aggregator-gateways.md) did, and its uploads gain nothing from a stream.
- **Blocking a gateway's event loop for 10 ms at a time,** so that requests run in warm batches: 8% less CPU than the other follower's gateway in the same run, and passes timed out.
- **Not following the ledger in the leader's gateways,** which costs 250 µs per contribution. They would need a snapshot and up to a minute of entries just when a follower has failed.
- **A cheaper real client.** It spends 2.1 ms on a contribution of `round_overhead`. aiohttp is about 30% of that, the program and its digests 20%, and no function has over 7%.
  Its own HTTP client was [replaced](http-engine.md) for good reasons, and the hosts' processes are idle for three quarters of a round. It is unchanged.

## Two hedges

- After a slow write, a host hedges downloads only after 5 s, and only an accepted upload ends that. In shorter rounds each download was cancelled first, a cancellation
  suspected its node only after the same 5 s, and so the host asked a paused aggregator for good. A cancellation now uses the ordinary delay.
- A proxy's buffers took most of a 500 KB upload at once, so a host's first upload showed no progress, and a second copy followed on the same slow link. Until it has
  a latency of its own, an upload now expects that of a delta.

uvloop's `Fatal error on SSL protocol` was blamed on cancelled downloads, and 2,000 of those at random times did not produce it. It needs a connection that is cancelled in the iteration in
which its handshake ends, on an event loop that is slower than the server. The connection is closed correctly, so that one record is filtered from the log.
