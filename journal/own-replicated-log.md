# Our own replicated log

## Problem

A node may come back with an old or an empty disk, and a committed round must survive that. Raft
assumes that a disk never goes back in time. The product must also install with pip alone.

## Options

**etcd 3.4.16** (later versions were not tested). We copied member B's directory, stopped C,
committed on A and B, stopped both, restored B's copy and started B and C. The acknowledged write
was lost in 5 of 5 runs. When A returned, two of those runs diverged with no alarm. Sequential puts
took 1.9 ms at the median.

**Python Raft libraries.** We read eight. PySyncObj made no sync call in 100 commits and unpickles
peer messages. pyraft, consensual, aioraft-ng and raftos do not persist the vote, and pyraftlog's
SQLite backend stores the wrong field as the vote. rraft-py and raftify have no Linux wheels. A
keyword search found no handling of old disks in any of them.

**Our own**, with one of these restart rules, compared first in a model that ships whole logs:

| Rule | Runs that lost a committed entry |
|---|---|
| Standard Raft, three replicas | 25% |
| Catch up with some leader, then vote, three replicas | 2.6% |
| Count a replica once its `Rejoin(nonce)` entry commits | 0 of 200,000, three and five replicas |

Catching up is not enough, because the leader that a replica catches up with may itself be stale.
We chose the last rule. Its price is availability: three replicas with one absent and one restarted
wait for the absent one.

## Checking the implementation

The real protocol sends increments, pipelines them and writes asynchronously, none of which the
model does, so it has randomized tests of its own. Each run also has to commit again after healing.

| Code | Planted bug | Unsafe runs |
|---|---|---|
| Core, three replicas | None | 0 of 15,000 |
| Core, five replicas | None | 0 of 10,000 |
| Core, three replicas | No rejoin rule | 367 of 2,000 |
| Core, three replicas | Acknowledge before sync | 13 of 2,000 |
| Core, three replicas | `Suspend` without `ConfirmSuspend` | 6 of 2,000 |
| With files and transport, three replicas | None | 0 of 2,000 |
| With files and transport, five replicas | None | 0 of 600 |
| With files and transport, three replicas | No rejoin rule | 47 of 200 |

This is evidence, not proof. What went wrong on the way:

- The first core test missed "acknowledge before sync" in all of 400 runs. It found it after we
  added stalled disks and bursts in which one side of a partition runs without delay.
- Ignoring the nonce in a normal quorum went undetected in 3,200 runs. A scripted test covers it.
- The runs found one real bug: after a failed write, a single replica never led again, because
  votes were counted only when a message arrived or a write ended.

## What the model left out

- **Delayed replies.** The model searches the whole log so that an old nonce is not admitted twice.
  The leader instead believes a new nonce only in a reply to a request that it sent after it had
  seen the previous nonce.
- **Activation waits for the replica's own disk.** Otherwise a crash would undo a recovery that the
  fault model already counts as complete.
- **Heartbeats carry a log position.** A bare commit index, bounded by the leader's match index,
  would let a follower on a restored disk commit entries of an abandoned term.
- **Contact is an echo of the follower's own clock.** Counting arrival times would make heartbeats
  that waited in a socket during a pause look fresh.
- **Election timeouts count ticks.** After a stall of the whole machine, every replica then reads
  its waiting messages before it suspects the leader.
- **Terms are stored twice.** With terms only in the state file, a backup taken from a running node
  could label entries with the wrong term. With terms only in the entries, a damaged entry could
  not be matched to a peer's copy, and a start would have to read the whole log.
- **A damaged record header ends the scan.** Searching for the next valid header could find one
  that a host had forged inside a payload.

## Figures

`python -m benchmarks.replicated_log --failovers 3`, three processes on loopback. This is one run
on a shared 32-core machine with a load average of 49, and is not comparable with the etcd figure.

| Case | Result |
|---|---|
| One writer, 200 B | p50 3.3 ms, p99 11 ms |
| One writer, 120 KB | p50 5.9 ms, p99 20 ms |
| 600 writers, 200 B | 19,700 entries/s, p50 29 ms |
| Restart until available, 98,000 and 299,000 entries | 0.11 s and 0.08 s |
| Leader's memory at those lengths | 46 MB and 53 MB |
| Empty disk until available, 299,000 entries (about 130 MB) | 6.5 s |
| Leader killed until all others serve | 0.25, 0.33 and 0.34 s |

Opening the files took 5 ms of CPU at 10,000 entries and 3 ms at 1,000,000. An entry takes 26 bytes
on disk besides its payload.

In 300 simulated failovers of three replicas, the next commit took 0.28 s at the median and 0.38 s
at the 95th percentile; with five replicas, 0.26 s and 0.36 s. Nine of the 600 took more than 0.6 s,
and the worst 1.16 s.

All figures and seed counts above were taken with the first backoff rule, which doubled the election
timeout after every term shorter than 10 s. That was wrong: with 600 hosts and leaders killed 4 s
apart, failover grew from 0.5-0.8 s to 2.6 s. The timeout now doubles only after a failed election,
or when the new leader hears from its predecessor's nonce and so knows that it was only slow.

Catch-up is far from the disk's 1.5 GB/s. It is bound by Python's cost per record, about 9 µs to
write and 9 to 13 µs to read on that loaded machine; the first read of a segment verifies it twice.
Fast paths for single-buffer payloads in the framing are the next thing to try.
