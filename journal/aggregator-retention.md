# What an aggregator keeps, and in which form

## Problem

Accepted updates and all deltas are kept for ever. With 256-byte updates, disk use has to stay within
1.2 times the payloads, although a signed header alone is about 180 bytes. With 20 MB updates, one
machine receives 2.25 GB per round and should not write it twice. Memory and restart time must not
grow with the run.

## Final rounds

| Option | 256-byte updates | 20 MB updates |
|---|---|---|
| Keep the upload file | About 1.8x (calculated) | No extra writes |
| Rewrite with one record per update | 1.06x before the index and block rounding (calculated) | 2.25 GB more per round |
| Rewrite into 256 KiB records only if that saves 10% (chosen) | 1.04x | No extra writes |

The 1.04x is `du` of one aggregator after 60 rounds of 600 hosts: 9,392 KiB for 9,000 KiB of payloads.
A round takes two files, so at least 8 KiB; with 10 hosts that is 3.2x. The price of the 10% rule is
that a few unaccepted updates can stay, unindexed, in a large round's file.

Nothing about complete final rounds is kept in memory. With 10 hosts, resident memory was 178, 179
and 180 MB at rounds 300, 600 and 1,200, and a restart at round 1,200 took 1.7 s. Runs of 16 to 60
rounds restarted in 1.5 to 2.1 s.

## Old weights

Periodic snapshots of the weights would cost 4.8 GB each at 1.2 billion parameters. They are not
needed: applying a delta is an exact integer addition, so it can be subtracted too. A rebuild walks
from the nearest weights in memory or from the initial ones, and checks the digest at the end. The
worst case is half of the run's deltas; it was not timed.

That was a mistake: anybody could cause that walk with one `HEAD`, and its cost grew with the run. Weights are
now stored whenever the deltas have grown by eight times their size, which adds an eighth to the deltas. Such
rebuilds also have a duty cycle, and wait briefly before they evict weights that are being downloaded.
Answering `HEAD` without a rebuild would not have helped, since a range of one byte does the same. With 10
million parameters and 200 rounds, one run each at low priority on a busy machine:

| Requests | Release 0.1.0: time and CPU, s | Now |
|---|---|---|
| One `HEAD` of round 100 | 0.92, 0.80 | 0.14, 0.15 |
| 90 of nine rounds in turn | 21, 20 | 94, 24 |
| 6 readers of 1 MiB ranges | 9.3, 1.9 | 17.7, 3.0 |
| 12 such readers | 16.9, 15.8 | 17.6, 4.2 |

The second row takes a quarter of a core instead of a whole one, but no less in total: its rounds were near each
other already, and each delta is now hashed. The third row directly followed it, with the burst used up.

## Optimizer snapshots

The optimizer state cannot be walked backwards, and a rollback can reach any non-final round. A
snapshot per non-final round would take 16 x 2.25 GB per machine. Writing one when a round becomes
final would need that state in memory until then. The head is therefore written instead, and the
older snapshot is deleted when the newer one's round is final. That keeps two on the disk, and a
rollback replays stored updates from the older one. Small models also keep their non-final states in
memory and replay nothing.

## Archive

The read-back described here has been [replaced](archive-durability.md).

A round is archived as 4 MiB objects, not as one. Each has a digest in the local index, so any range
can be verified, a takeover resumes where the last uploader stopped, and the `Archive` protocol needs
only a read and a write, with no multipart uploads or listings. Every member downloads the objects to
compare them before it deletes its copy. An ETag would be cheaper, but it is not a content hash on
every server, and does not show that the bytes can be read back.

boto3 is given its endpoint, region, credentials and defaults mode explicitly. Without credentials,
or with the defaults mode `auto` from the environment, it would query the instance metadata service.

## A disk that is smaller than the finality lag

Only final rounds move to the archive, so whatever a full disk delays must not be needed for
finality. `tests/simulation/test_small_disks.py` reports a full disk at two rounds, and showed two
circular waits. The second appeared only after the first was fixed.

| Wait | Fix |
|---|---|
| Coverage audits waited for `coverage_rounds` rounds, which never opened. | They start on the oldest round once the last deadline is a round length past, as they already did for an overdue seal. An entry that announces the full disk would save that one round length, at the cost of another command. |
| A conviction abandoned the oldest round, which could not reopen. Coverage audits run just when the disk is full, so this is the usual time of a conviction. | The oldest round reopens regardless of disk space. It mostly keeps its contributions, and otherwise follows a round that has just become final. |

Rewriting a final round needs space for a second copy, so an aggregator now reserves two rounds instead
of one. That wait was found by reading. Superseded updates stay until their round is final.

## Recovery from the archive

A group that lost every copy of an archived round's result file could not use the archive: the deltas
and the blocks' digests existed only on its disks. Both are now archived too, and are read when no peer
has them. A delta is verified against the ledger, and an index against its checksum and the commit.
Deriving them from the blocks would need no new objects, but a download of the whole round, and for the
delta an optimizer state that only a replay from round 1 gives.

## Loss of a whole group under load

That recovery had only been tested on an idle cluster whose rounds were all archived. With hosts, auditors and a
real referee in the simulator, the run stopped for good in three ways.

| Failure | Cause | Fix |
|---|---|---|
| The head was never rebuilt | A round is archived some time after it is final, and only non-final rounds were re-executed | Final rounds are too, once copying them has failed and the archive has no index of them |
| Re-execution deadlocked | The newest round was repaired first. The referee held its permits while it waited for that round's base, which needed the older rounds | An aggregator asks only for the round after its checkpoint. The referee repairs with its own permits and cache, and does not wait for weights: another stripe may be a round behind |
| Finality waited for an audit | A fake convicted its host, and a required audit was based on the abandoned round that held it. Nothing can recompute that delta | Deltas are archived at their commit |

| Option | Verdict |
|---|---|
| Finality waits for the archive | Rejected: an outage of the archive would stop the run, and a run without one gains nothing. It alone would save a final fake. |
| One timeout on all of the referee's downloads | Rejected by reasoning: repairs would queue behind each waiting audit for that long. |
| Every member has every update re-executed | Each now starts with the hosts of its own rank, and copies the rest. |
| Snapshots in the archive | Not built. Without them, recovery takes time in proportion to the whole run. |

Real processes then ran 600 hosts and 400 readers on three replicas, with two stripes, two referees and the
history checker, on 12 cores shared with other work. Each row is one run.

| Run | Archive | From the wipe to the next commit | Due slots lost | Violations |
|---|---|---|---|---|
| A wipe at the finalization of round 4, and another 9 s later at a rollback of six rounds | SeaweedFS | 30 s | 4 of 8,731 | 0 |
| `scenarios/group-loss.toml`: a wipe with nine rounds committed and three final | SeaweedFS | 25 s | 2 of 6,578 | 0 |
| The same | None | 44 s | 9 of 6,578 | 0 |

## Deleting verified updates

At full size, updates are 11 TB a day and deltas 19 GB. `retention_rounds` deletes the updates of old rounds whose
every contribution was re-executed, since a replay can then compute them. It is off by default: that replay costs
the whole fleet's computation, and a pass that is later disproved leaves a fake that nobody can reproduce.

The archive keeps such a round's index, marked as pruned, and that mark is written before any block is deleted.
Otherwise another member's scrubber would take the missing blocks for a loss and have them re-executed. A new member
first restored every pruned round after its snapshot, which was all of them until it had written one. It now
restores only the round that its replay is waiting for.
