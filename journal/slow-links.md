# Moving each payload once

## Problem

A client whose link suffices should succeed and move at most 1.2 times its payloads. Three runs on real
processes showed otherwise. Each figure below is one run.

| Case | Before | After | Change |
|---|---|---|---|
| Late joiner at 1.5 deltas per round | Never caught up | Catches up | Ranges in flight outlive the job that a new round cancels |
| SIGTERM at 6.8 MB of an 8 MB snapshot | All of it again | 1.5 MB more | Ranges are appended to a file every 2 s and at the exit |
| Two of three disks full for 15 s | 120 uploads | 1.0 | A retry omits the payload, and the aggregator asks for it only if it has room |

## Options

- A catch-up task that no round cancels would also keep downloading a snapshot for an audit that has been
  withdrawn, beside the host's own delta. Finishing only the ranges in flight wastes at most eight.
- A longer backoff for uploads would have cut the 120, but delays recovery and still resends whole updates
  while no leader accepts them.
- `Expect: 100-continue` refuses before the body, but the aggregator needs the header, which is in the body,
  to know whether it has the update. The empty retry costs one more round trip after a failover.

## A wrong guess

With those changes we expected no duplicates. Behind a proxy that shapes the link without the client's
knowledge (333 kB/s, 500 kB payloads), the test measured 1.09 down but 1.22 and 1.21 up: the first upload
was sent twice. About 300 kB sat in buffers, so the client saw no progress for a second and hedged. Until it
has latency samples, it now also waits for eight chunks at the observed pace. That gave 1.09 and 1.00.

A payload under 256 KiB leaves in one write and shows no pace, so a first upload that takes more than a
quarter of the remaining round can still be sent twice.

## Deltas in progress

The late joiner above could still stay behind for good. After its snapshot it downloaded the missing deltas in parallel, so none arrived for two rounds. The path had then become
longer than a snapshot, and the client dropped the deltas for a new one. Deltas that are held or begun no longer count towards a path's length. Downloading them in order would not
have sufficed, because a pass applies none until it has all of them.
