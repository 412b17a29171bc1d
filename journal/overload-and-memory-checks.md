# Attempts to reproduce overload and memory growth

Earlier journals admitted both. These attempts ran on one machine of 32 cores with a load average of 50 to 100 from other
work, once each, so the times are upper bounds.

## Overload that sustains itself

A load test had 600 hosts that also audit, rounds of 3 s and TLS. All three aggregators ran 15 times slower for 18 s in
round 6, and all three replicas in round 17. Each of these rounds took about 20 s, and the next one 3 s. 801 of 17,987 due
slots were lost, and the history checker found no violation. So the overload did not outlast its cause here. That does not
show recovery on servers without headroom, and nothing sheds late uploads.

## A leader that stalls under many audits

A scripted ledger had 990 hosts and 1,200 auditors, none of which answered. The table gives the longest CPU time of one step.

| Rules | Pending audits | Plan | Apply an entry |
|---|---|---|---|
| Version 2 | 7,920 (the default backlog bound) | 0.05 s | 0.04 s |
| Version 2 | 33,660 (raised bounds) | 0.07 s | 0.18 s |
| Version 1 | 7,920 | 0.06 s | 4.0 s |
| Version 1 | 33,660 | 0.26 s | 20.8 s |

The stall of 22 s is therefore real, and only in version 1 runs. One `AssignAudits` entry reassigns every overdue audit, and
ranks the auditors for each whose random probes miss. The number of audits per entry is part of those rules, which stored
ledgers must replay unchanged, so it cannot be limited. The stall ends by itself, and a hand-over moves a run to version 2.

## A replica's memory

In the simulator, the objects that a leader reaches grew by 1.5 MB per 500 rounds of three hosts. All of it was in three caches
with limits: the log's tail (8 MiB), verified signatures (32,768) and the offsets of 32 segments per log. With those limits
lowered, the total stayed between 0.94 and 1.06 MB from round 500 to round 3,000, and the number of tasks between 121 and 125.

So the replica's own structures do not leak per round. This does not cover the HTTP server, the allocator or 6,000 hosts,
and the run of 10,000 rounds on real processes was not repeated. [A later run](server-memory-growth.md) found the cause there.
