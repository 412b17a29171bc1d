# A history checker that shares nothing with the ledger

## Problem

A checker that calls the ledger's transition agrees with every bug in it. This one was written from
the documentation and the message definitions, before reading the ledger or the nodes.

The difficulty is that a refused entry stays in the log and changes nothing, and some preconditions
depend on the beacon's draws.

| Option | Flaw |
|---|---|
| Compare replies only with each other | It cannot see a round that became final too early |
| Implement the whole transition again | It would copy the draws and the assignment rule, which are not promises and which change |
| Know necessary conditions, and ask the history what took effect | Chosen. It cannot tell that the right slots were sampled, only that enough were, and that every assigned required audit passed |

A later entry that names an opening or a seal shows that it took effect, and the next status or poll
shows a finalization. An entry that took effect against a necessary condition is a violation. The
options were weighed, not measured.

## What it found

The first real histories exposed one mistake of the checker: it forgot substitutes when a round
reopened, although nobody loses eligibility. Histories of 300 simulator seeds, converted by a
throwaway script, exposed two of the system that the simulator's own checkers accept:

| Finding | Seeds | Fix |
|---|---|---|
| A challenge removed a sample audit from the backlog, so a round opened past `backlog_bound` | 2 of the first 42 | The audit counts until the verdict |
| Between a rollback and the reopening, an upload on the unchanged base got `stale_base` | 12 of 300 | It gets `unavailable` |

The acceptance tests on real processes found two more. A referee answered unsigned moves with
success whenever no question was pending. `roundledger audit --round --host` exited after its
challenge, so the dispute held finality for a move timeout and ended without a fraud proof.

## Cost

A history of 600 hosts with 163,790 calls and 5,803 entries took 7.5 CPU seconds, without summing
its updates or re-executing its re-derived rounds.
