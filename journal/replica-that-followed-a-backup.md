# A replica that followed a backup blocked the genuine ledger

Found by an independent test of consensus, by a model that had not written the code.

## How it showed

Two replicas started on a backup by mistake, beside a lagging third on its own directory. The aggregators refused that ledger. With
the latest directories back, nothing was elected. The only problem named the two *genuine* replicas as having another history, and advised
an empty directory. An operator who emptied them would lose the end of the ledger.

## Cause

A cold start commits its `Rejoin` entries before any aggregator can judge the ledger, so the third replica's only directory took the
fork. Only the receiver of an append notices a conflict, and its message did not say which side is right.

## Fix

The problem now says whether the aggregators contradict the reporting replica's own log, and advises moving a directory aside instead of emptying it.
A single emptied replica also advised deleting `origin.*` whenever there was no leader, which hid the real cause. It does so only
while lost logs are what prevents a quorum, or it has heard from no replica with a log.

## Returning unaided

The run still waited until the operator moved that directory aside. The replica now discards its entries after the fork, and
restarts itself, if all of these hold:

| Condition | Reason |
|---|---|
| A majority of an aggregator group presents anchors that its log lacks, and a majority of the replicas has them | The other history is the one that the run continues |
| It or one of those replicas reports a conflict, and the logs differ before the anchors | A log that merely lags stays as it is |
| Every entry after the fork is empty, or one that a leader logs unasked, such as a tick | No request was confirmed, and nothing accepted, committed or finalized |

The last one carries the safety. Without it, restoring every other node from a backup would erase the only copy of the later
history. With it, what remains is a prefix of the others' log with an unchanged term and vote, which is an old disk.

The files change only after the node's threads have ended, or a late write could bring the fork's snapshot back. The log is
truncated last, so after a crash the replica finds the fork again.

On real processes, the run served again 5.6 s after the two directories were back (one run).

Rejected:

- Discarding the whole log once the aggregators contradict it. A lagging log is contradicted too, and may be the best copy left.
- Committing nothing at a cold start before the aggregators have accepted the leader's log. That changes the election's rules,
  and no replica would serve a read without aggregators.

**Limit.** If the fork holds any other entry, the operator must still choose. That is intended for a confirmed request. It also
applies to an uncommitted one that the backup contained and the run had discarded, because the log does not tell the two apart.

## Tests

Those that use `fork_lagging_replica` in `tests/replica/test_failed_mounts.py`, and the last one there.
