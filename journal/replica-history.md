# Keeping a replica's memory and restart time flat

## Problem

The log is never truncated, and the ledger state drops a round when it becomes final. A replica must
still serve every round's headers, certificate and inclusion proofs, and must restart as fast at
round 10,000 as at round 1,000.

## Decisions

| Question | Chosen | Alternative, not built |
|---|---|---|
| Where final headers live | In the log. A history record holds each one's log index. | Copying them would double the 107 MB that the log takes per 1,000 rounds of 600 hosts. |
| When to snapshot | When the entries since the last snapshot outweigh it (at least 1 MiB), or after 1,000 entries. | A count alone ignores that entries range from a few bytes to megabytes. |
| Unaudited work of convicted keys, for a certificate | Each record holds every executor's running count. | Scanning all earlier rounds after each conviction and restart grows with the run. |
| When to cosign | On demand, cached by round and by the latest conviction, advisory or key replacement. | Signatures made at finalization go stale at every later conviction. |
| A damaged record | Copied from a peer at its first read; derived from the log again if no peer has it. | Checking all records at start makes restart time grow. |

A snapshot is written only after the history up to its final round is durable. Without a usable
snapshot, a replica applies the whole log.

## Measurements

One replica on a real disk with a scripted aggregator and auditor, 600 hosts and about five non-final
rounds, on a machine whose load average rose from 24 to 64:

| | Near round 1,000 | Near round 10,000 |
|---|---|---|
| Construction until serving, 7 restarts | 0.09 to 0.12 s, median 0.11 | 0.05 to 0.19 s, median 0.07 |
| Entries applied at a restart | 9 to 90 | 9 to 92 |
| Resident memory just after a restart | 66 MB | 65 MB |
| Log on disk | 107 MB | 1,071 MB |
| History on disk | 5 MB | 48 MB |

Without a restart, memory was 81 MB at round 2,000 and 84 MB at round 9,000.

The run then grew to 6,000 hosts for 22 rounds. An uncached certificate took 48 ms, a cached one 3 ms
and an uncached inclusion proof 54 ms, each measured once and with no peer to cosign. Six dashboard
pages, loaded three times each in a new Chromium tab, appeared in 0.33 to 0.60 s.

## What went wrong

The running counts are a map with integer keys, which the canonical encoder refuses. The first
end-to-end run passed only because its auditor re-executed every contribution and the map stayed
empty. The replica's own tests, which audit one contribution in three, found the crash.
