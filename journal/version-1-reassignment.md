# One entry reassigned a whole backlog of audits

Found in an experiment on [backdoors](backdoor-defences.md): a version 1 run piled up 33,000 audits, and its leader stalled for 22 s.

## Cause

In version 1, an `assign` entry names no audits. Every node assigns all that are due while it applies the entry, in one step of its
event loop. They then share one deadline, so the stall repeats at every audit timeout. That backlog
takes 1.2 s of CPU on every node. The rest of the 22 s was not reproduced.

## Options

| Option | Result |
|---|---|
| A limit inside `assign` | Stored ledgers would replay to other assignments |
| Logging entries at times that pass few deadlines | Equal deadlines cannot be split, and nothing is assigned while too few auditors are live |
| Faster assignment | The work still grows with the backlog |
| A new entry with a limit | Chosen |

`assign_oldest` assigns only the first `max_count` due audits, which hold back finality first. The leader uses it while more are due than
1,000 and one per host, and then adds no coverage or best-effort audit. It logs the entry even if those audits have no new
auditor to go to; otherwise they would stay first, and hide the later ones.

## Cost

Releases 0.1.0 and 0.2.0 cannot replay a ledger with that entry. A run without such a backlog never gets one. The planner and the
duties still read every pending audit after an entry. With 33,000 overdue audits of 600 hosts, planning and applying one
entry took 0.13 and 1.23 s of CPU before, and 0.02 and 0.04 s after.

## Tests

The last three in `tests/audits/test_version1.py`.
