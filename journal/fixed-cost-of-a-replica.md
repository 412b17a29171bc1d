# The fixed cost of a replica

## Problem

With 600 hosts, 24 aggregators and 90 s rounds, five replicas used 122 core-seconds per round, for about 3,000 requests of clients.

A task factory that timed each step of each task showed why. The stand-in had five replicas, ten aggregators, two stripes and 600 lean hosts in 40 s rounds, under TLS
on a busy Xeon. The leader used 0.34 cores and each follower 0.13. No step was slow, but each ran with cold caches: a heartbeat cost a follower 0.4 ms. Only fewer wake-ups could help.

| Per second, on the leader | Before | After | Change |
|---|---|---|---|
| Entries | 12 | 4.8 | The batching interval is 1/100 of a round, not 1/200 |
| Messages to followers | 223 | 82 | That, heartbeats every 200 ms instead of 50, and shared read barriers |
| Replies to ledger polls | 136 | 53 | Fewer entries |
| Aggregators' reports | 58 | 21 | Their interval follows the timeouts |
| Wake-ups of the planner | 71 | 22 | Plans are an eighth of the interval apart |
| Liveness reports | 16 | 6 | Their interval follows the timeouts |
| Cores: leader; follower | 0.34; 0.13 | 0.17; 0.08 | |

These are one run each, and the second had 60 s rounds, so a part of the fall in entries is the longer round's. The changes were not timed one by one.
At full size, on separate machines and together with fewer probes and pings, a follower then used 6 to 8 core-seconds per round and the leader 16.

## Decisions

- **Timeouts follow the round's length.** An election timeout of 1 s costs a 90 s round about 1% per failover. They follow the manifest, not the present fleet, because a
  follower with an old state would otherwise time out between two heartbeats. A run that starts with few hosts and few aggregators therefore keeps the short ones.
- **Read barriers are shared.** An aggregator needs one before it answers `stored`, which is once per stripe of each upload, and each was a round of heartbeats. This was not visible
  in any run with one stripe. All spacing falls to zero at the deadline.
- **State checks keep their interval.** The history of a final round waits for one.
- **The link scheduler sleeps** while no transfer takes turns. It had woken every node ten times a second.

## What remains

Each entry still costs the leader eight messages to followers and a reply to every aggregator. A follower spends a third of its time outside any task, on about 120 wake-ups a second, of which the stall meter causes 40.
