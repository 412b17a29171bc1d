# Six thousand hosts without a collapse

## Problem

`scale.toml` had never completed, and [earlier work](large-fleets.md) had looked for the cause in the leader's
CPU time. Counting each process's requests, connections, collections and stalls every 10 s showed another:
**the clients multiplied their own load.** For 11,000 contributions they opened up to 17,000 connections.

1. Hosts hedged after 1/50 of a round, 100 ms. Healthy replicas need longer than that to announce a round to
   6,000 hosts, and a poll while no round is open ended after 1.6 s.
2. The attempt that lost was cancelled, which closed its plaintext connection.
3. A cancelled task kept about 80 objects in a reference cycle. Collecting them stalled a load generator for
   0.7 to 1.2 s. Its timers then fired before it had read the replies, so all of its hosts hedged.
4. A hedge moves a host to another replica for 20 to 40 s, so hosts moved to the leader, which handed over.
5. Idle connections from earlier moves used up the one address's share of 20,000 file descriptors, and the
   replicas refused new ones.

## Method

All runs shared a 32-core virtual machine with a load average of 40 to 100. A priority of `nice -19` was not
enough there: an aggregator's event loop waited in the run queue for 21% of the time. Saturated processes
then show 0.6 to 0.7 cores, which looks like headroom, and 32 cores did no better than 12. Only `chrt -r 1`
removed that wait. The runs without it remain useful as a test of overload. Even with it, the machine's
speed changes within minutes, and equal runs differ by 10% or more.

## Each change

`scale.toml` for 7 to 9 rounds without cheaters or faults, overloaded on 12 cores, one run each. Each row adds
to the one above. Changes that share a row were not timed separately.

| Change | Goodput | Lost due slots | Connections opened in 10 s |
|---|---|---|---|
| Before, two runs | 0.67, 0.61 | 16%, 19% | 8,500 to 16,900 |
| Hedge after 1 ms per 12 hosts; the wait for attached deltas grows likewise; 64 enrollments at a time | 0.81 | 4% | 7,600 to 8,200 |
| A new connection evicts an idle one; 24 enrollments at a time; the handover margin counts the expected hosts | 0.87 | 4% | 3,900 to 6,400 |
| A late timer postpones its hedge once; no cycle at a cancellation; cancelled plaintext requests drain; hedge after 1 ms per 2 hosts of a replica | 0.77, at a higher load average | 4% | 3,100 to 9,000 |
| The same code on 32 cores under `chrt` | 0.994 | 11 slots | 1,300 to 2,600 |

The fourth row's own gain in goodput is not resolved. Its counts are: 6,000 enrollments took 6,000 requests
instead of 18,755, and the load generators' garbage fell from up to 480,000 objects in 10 s to at most 240,000.
The whole scenario, overloaded on 12 cores with the third row's code, completed with a goodput of 0.71 and a
backlog of at most five rounds. So overload now delays rounds.

With processors to spare, the leader took 0.86 cores, because batches shrink whenever a node has time. Entries,
reports and relays are now spaced by the fleet's size, and less as the deadline nears. 6,000 hosts in 7.5 s
rounds, 12 cores under `chrt`, one run each:

| Variant | Entries per second | Leader, cores | Follower | Aggregator | Goodput |
|---|---|---|---|---|---|
| Acceptances every 50 ms, draws and passes every 120 ms, relays every 15 ms | 45 | 0.74 | 0.63 | 0.65 | 0.997 |
| 250 ms, 250 ms and 30 ms; idle work planned half as often | 24 | 0.52 | 0.52 | 0.52 | 0.993 |

Longer runs of the second variant, while the machine was busier, gave 0.53 to 0.70 cores for the leader, so the
gain is less certain than this pair suggests. With 5 s rounds, the leader went from 0.86 to 0.78 and 0.81 cores. The
price is about 0.2 s more from an upload to its audit, and an election timeout of 500 instead of 250 ms.

| Smaller change | Own gain |
|---|---|
| A final round's index no longer lies in a reference cycle | An aggregator's longest collection in the whole scenario fell from 1,021 to 144 ms. We expected it to stop the growth of memory too, which it only reduced |
| Buffers up to 128 KiB are hashed in one call, with their domain prefix | 19 instead of 26 µs for 100 KB, 8 instead of 16 µs for 20 KB |
| A reservation no longer stops a host's own slot after each step | One return to the event loop per execution instead of five. Rounds of 600 hosts took 0.29 and 0.36 s with this and the row above, and 0.35 and 0.37 s without: within the noise |
| `compute_shares` sorts integers | 2.1 instead of 3.1 ms for 6,000 auditors |

## Results

The whole scenario on 32 cores under `chrt`. The first run preceded the first three smaller changes and skipped
the checker. The convictions explain more than the difference in goodput.

| Run | Goodput | Rounds lost per conviction | Leader, cores | Servers' memory by quarter, MB |
|---|---|---|---|---|
| `e77f998` | 0.948 | 0.24, 0.97 | 0.81 | 2,334, 2,673, 3,018, 3,274 |
| `5df3345` | 0.943 | 0.67, 0.86 | 0.78 | 2,359, 2,649, 2,938, 3,063 |

Memory grew while caches of final rounds and signatures filled, and after the failover, when hosts had
connections to more nodes. That explanation was not tested. In the last 30 s it grew by 7 MB. In 48 rounds of 7.5 s
without faults, the quarters took 2,476, 2,588, 2,660 and 2,682 MB, with a backlog of five rounds in each.

`round_overhead` on 12 cores under `chrt`, each pair adjacent in time:

| Hosts | Before (`cf1218b`), s | After, s | Failed requests before | After |
|---|---|---|---|---|
| 600 | 0.44, 0.45, 0.40 | 0.44, 0.40, 0.38 | 0 | 0 |
| 6,000 | 3.08, 3.64, 3.33 | 2.47, 3.18, 2.66 | 3,436 to 6,050 | 0 |

The machine was busier for most of these than for the comparison with Flower in the documentation.

## What remains

The leader's time is now proportional to the contributions, about 0.7 ms each, and its profile is flat:

| Work | Share of the samples |
|---|---|
| Planning audits, of which idle work is 8% | 19% |
| Applying entries | 17% |
| Reports, nearly all of it the second check of each signature | 14% |
| Checking its own entries before it logs them | 5% |
| Hosts that call it although it is busy | 5% |
| Presence | 3% |
| The event loop, sockets, and samples without a frame | 25% |

Half a core needs another 40%, which no single item offers. Followers could check the signatures, as they do
for passes, but they are nearly as busy, and they announce the rounds.

A round of `round_overhead` makes 57% more Python calls per aggregator than in release 0.1.0, twice as many per
replica, and 80% more per host. Of an aggregator's event loop, `perf` gives 57% to the interpreter, 16% to the
kernel, 9% to hashing and 6% to signatures. The checks of P8 thus cost more in calls than in arithmetic, and
threads would not take that off the loop.

## Tried and dropped

| Idea | Result |
|---|---|
| A hedged upload makes its aggregator ask the group at once, instead of answering `unavailable` | After an outage of two disks, a host resent its update once more, which a test forbids |
| Data directories in memory | 4.2 s against 4.3 s per round of 6,000 hosts: the disk was not the bottleneck |
| One key function for the scans of coverage | As many calls as before |
| A young collection every second, to bound its pause | Not built: it would scan every parked poll, and old cycles would still need a full one |
