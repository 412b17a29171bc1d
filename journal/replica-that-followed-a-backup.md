# A replica that followed a backup blocks the genuine ledger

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

## Open

The run still waits until the operator moves that directory aside. Neither of these was built:

- The replica could discard its own log once the aggregators contradict it. But a lagging log is contradicted too, and if the others'
  latest directories are gone, it is the best copy left.
- A cold start could commit nothing before the aggregators have accepted the leader's log. That changes the election's rules, and no
  replica would serve a read without aggregators.

## Tests

The last three in `tests/replica/test_failed_mounts.py`. One is expected to fail.
