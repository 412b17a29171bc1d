# Lost and forked ledgers

Found by an independent test of recovery, by a model that had not written the code.

## How it showed

After a failed mount, all replicas ran on empty directories.

- The operator gave them their directories back one by one, as documented. The empty cluster's leader
  overwrote each returning log (25,737 bytes became 297), until no copy was left.
- The empty cluster confirmed an order, which the recovery then discarded.
- If the mount also hid the followers' anchors, the run certified a second round 1.
- The documents said that deleting `ledger.anchor` accepts a shorter ledger. The aggregators refused it.

## Cause

Nothing identified a log's history. `Log.truncate` protected only the commit index, which is 0 after
every start, and an empty directory looked like a first start.

## Fix

| Mechanism | Covers |
|---|---|
| Every message names its log's origin, the nonce of the first `Rejoin` | Logs that began apart, also those of released versions, which have no other record |
| An append names the latest `Rejoin` nonce at `previous`, and skipped entries are compared | A restored cluster, which has the same origin and reuses terms |
| `log/anchor`, a committed position that no leader may replace | A restored cluster with higher terms |
| `origin.*` in the node directory | An empty data directory of a replica that has been active |
| Replicas refuse clients while a majority of a group presents anchors that the log lacks | Replicas that were restored without the aggregators |

Repairs of entries and the start from a peer's snapshot make the same comparisons. Without that, a
young replica would have stored a foreign snapshot and deleted its final rounds.

The advice to delete `ledger.anchor` was wrong, and is corrected. An override of the aggregators'
guard would overwrite the only copies of final rounds.

## Wrong guesses

- The first design only kept marked replicas from electing an *empty* log. Then the first replica to
  return is elected by the empty ones, although it may lag by many rounds. A candidate now loses while
  a majority of the replicas reports a lost log: a committed entry is on a majority, so that is exactly
  when every copy of it may be missing.
- That version forgot the loss as soon as the log had an entry. A review by another model had two emptied replicas copy a
  lagging peer's snapshot and elect it, which lost seven final rounds. `log/lost` now records the loss before anything is
  stored, until the replica has rejoined.
- The rule was first part of the election. The same review thawed a frozen leader, which needs no election, and it committed
  through the emptied replicas. The rule is now part of the cold quorum itself.
- A reviewer read two more gaps, and tests confirmed both. A new machine has no marker, so with one failed mount it elected a
  lagging third replica; it now counts as lost beside a marked one. And restored replicas confirmed requests if the aggregators
  started over 2 s later; after a cold start, that wait now has no limit.
- A test by another model passed that wait twice: aggregators that had contradicted the ledger counted as accepting it once they
  stopped, and a restarted replica trusted any active leader. Only a contained anchor counts now, and running replicas pass
  the verification itself to each other.
- The followers' anchor (an index and a nonce) cannot protect a log. A replica may apply an entry from
  memory while its disk still holds a replaced suffix, which must be truncated after a crash. The
  anchor is therefore a durable position with its term. It must also have committed in that term,
  or a deposed leader of an intermediate term looks like a fork.
- Refusing clients once the anchors have arrived left a gap after the election, in which the test had an
  enrollment confirmed: followers had penalized the leader for its earlier timeouts. They now forget
  penalties when they meet a fork, and a leader holds proposals until the anchors have arrived.
- The new writes shifted the simulator's schedules, and one crash test then lost a race: an aggregator's proposal
  waited 5 s for a leader that had lost power. Followers now abort such calls when the leader changes.

## Cost

- One small synced file per replica, at most every 2 s.
- After a cold start, no order or enrollment is taken until a majority of each aggregator group is up.
- If a majority of the replicas loses its disks for good but keeps its node directories, the operator
  must delete `origin.*`. Before, the run silently continued from the surviving copy.
- Replicas of this release and of 0.2.0 reject each other's messages, so all must be upgraded together.

## A single replica's last batch

A single replica took damage in its last synced batch for a torn write, and dropped committed entries. It now refuses to
start if its log lacks the anchor, which it [writes before each commit](single-replica-anchor.md).

## What remains

If *every* node is restored from one backup, or replaced with its node directory, no server has any
record of the later history, so no server can refuse. Only holders of later certificates can detect that
fork. A copy of a running replica can also lack an anchor for its last 2 s.

A replica that had been cut off still vouched for a restored ledger. That has [its own entry](stale-verification.md).

## Tests

`tests/consensus/test_forks.py`, `tests/replica/test_failed_mounts.py`.
