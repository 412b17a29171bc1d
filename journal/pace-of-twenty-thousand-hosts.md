# The pace of 20,000 hosts in rounds of 5 s

## Problem

Release 0.4.0 ran them at 0.887 of the schedule, against a target of 0.95. **The target is still missed, and no gain in pace is shown.**

## Method

`scenarios/scale.toml` with five groups of 4,000 hosts, 97% lean, without cheaters, faults or the checker, on one virtual machine with 32 cores (AMD EPYC). The pace is the scheduled time of the first five to nine rounds,
divided by their duration. Some runs also traced each plan of the leader, each stall of an event loop and each change of `has_slow_writes`, or ran `py-spy`.

## Where the time goes

A round keeps its cadence if the next one opens within 0.5 s of its deadline. At commit 9ba0aeea, on quiet cores:

| Seconds per round | Cause | Limit |
|---|---|---|
| 0.1 to 1.4 | The seal waits for the aggregators' queues. The hosts' updates arrive from 1 s on, and the aggregators take about 4,500 of 18,400 per second | 0 |
| 0.2 to 0.9 of those | The queue has ended, but the leader does not know it | 0.05 |
| 0 to 0.6 | Ledger time stands still, because a draw and a state check stall the leader for over 200 ms | 0 |
| 0.15 to 0.55 | From the seal to the commit | |

An aggregator's event loop needs 180 µs per contribution. While it has a queue, it runs for 0.55 to 0.7 of the time. The process's threads hold the interpreter lock for about 0.15 more.

| Part of that loop | Share |
|---|---|
| Sockets, TLS and task switches, outside Python frames | 21% |
| Applying the ledger | 21% |
| Relayed updates, of which 13 points are their hash | 18% |
| Its own uploads and their relays | 13% |
| Decoding all headers of a round, four or more times | 10% |

The leader's loop runs for 0.6 of the time. It stalls for 0.8 s per round on draws and their checks, and for 0.15 s on a state check.

## Changes

| Change | Its own effect |
|---|---|
| The longest step that counts as ledger time grows with the fleet, like the election timeout: 800 ms with 20,000 hosts | Before, a round's real time exceeded its ledger time by 0.3 to 0.6 s in 8 of 19 rounds on quiet cores. Afterwards it did so in none of the 15 rounds below |
| The end of a queue is reported once its last update is written, and checked every 50 ms | Within 200 ms in virtual time, instead of up to 800 |
| The live hosts are counted only for a thin round | 6% of the leader's loop, all of it after the deadline |
| Slots, headers and signed statements are not tracked by the garbage collector | Collections took 140 ms per round while an aggregator decoded headers, and no longer appear there. Others remain |
| A gateway drops an upload whose client has closed its connection, before its checks and again when it leaves the queue. An aggregator checks no payload for a closed round | Counted in tests. Not timed under overload |

A gateway has no ledger, so it still verifies a late upload of a waiting client. The signature is also needed, because a late header can be evidence.

## Results

Alternating runs of five rounds. The second column also has the other changes to rollbacks and commits that preceded 045a4a20. In brackets: the seconds for which the machine's cores waited for their host.

| 9ba0aeea | With these changes |
|---|---|
| 0.891 (2) | 0.707 (308) |
| 0.634 (440) | 0.615 (319) |
| 0.882 (13) | 0.860 (59) |

The pace follows the contention, and the new code had no quiet run, so these runs resolve neither a gain nor a loss. In its best run, round 1 lost 2.1 s, and the other four rounds ran at 0.91.
Longer runs are slower, because finalizations and the referee's audits start: nine rounds of 9ba0aeea on quiet cores, under `py-spy`, ran at 0.768.

## Tried and dropped

Batches of 192 uploads from a gateway, instead of 48, were meant to fill the loop's idle time. In one run on contended cores, its iterations grew to 70 to 100 ms, writes became slow, and the pace was 0.61.
That does not show a loss, but nothing showed a gain.

## Wrong guesses

- An event loop at 0.53 of a core looked half idle. Its work falls into four fifths of the round, and it also waits for the lock.
- The running sum seemed to fall behind and read updates back from the disk. A count showed no such read.

## What stands in the way

To end its queue before the deadline, an aggregator's loop must take about 140 µs per contribution, and more margin on contended cores. Its profile is flat: no function but the hash has over 8%.
Every member stores every update and applies every entry, so more aggregators do not help a model with one stripe. [Shards by host](ingest-processes.md) would divide that work, and were not built.
