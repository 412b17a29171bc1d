# When a pass stands

## Problem

An independent check found three faults with one cause. `fetch --fully-verified` accepted a fake whose
executor and only auditor were both convicted later. Rounds became final on passes whose auditor was
contradicted in an open dispute, or whose repeat, in a later round, was pending. And with 19 of 20 auditors
paused, the last got every audit, and as a colluder finalized a fake in 89 of 100 seeds. "Re-executed" meant
only that a list of auditors was not empty, and six modules changed that list and its neighbours.

## Decision

All audit state is in `ledger/audits/`. Rules change facts about a contribution; one function derives its phase
from them, and one table says what each phase needs. `standing.py` reads that table, and is the only answer to
"is this verified".

| Choice | Rejected alternative, and why |
|---|---|
| Derive the phase from facts | A table of (phase, event) pairs. A conviction touches every contribution at once, and version 1 ledgers must replay exactly. Both are simple with a derived phase. |
| A contradicted auditor is looked up, not stored as a phase | Each dispute would otherwise rewrite all of that auditor's contributions twice. |
| Version 1 runs get the rule from the leader, which withholds `Finalize` | A ledger rule would change the outcome of released ledgers. |
| Version 1 audits wait below N / 4 live auditors | Version 2 waits only below N / 8, but repeats every pass below N / 2.5. A version 1 ledger cannot force a repeat. At N / 4, 5% of the keys get 20% of the audits. |
| The leader names the final contributions to re-execute, 64 at a time, and the state lists the confirmed ones | A cursor over the rounds needs no list, but replay would have to trust that the leader skipped nothing. The list costs about three bytes per pass of a convicted colluder. |
| The referee re-executes them | Volunteers would need old weights, and the round's secret is public by then. |

## A ledger that stops growing

Silent auditors were reassigned every timeout, for good. Now no key is assigned one audit twice: an overdue
assignment stays on offer, and its late pass counts. While nothing else is logged, the leader also logs arrivals
of auditors but no departures, so a key that keeps reconnecting adds no entries. We considered doubling the
timeout instead. The ledger would still grow without end, and recovery would take as long as the outage.

## What went wrong

- To make resent passes cheap, we first skipped every check of a pass that answers no audit. Forged passes then
  got a success reply, and an attack test waited for its refusal for ten minutes. Now each such pass costs one
  hash, and each request one signature check.
- A struck contribution was briefly one object in two dictionaries of the state. A snapshot made it two, so a
  restarted replica diverged. Struck contributions now need no audit, and are in one place.
