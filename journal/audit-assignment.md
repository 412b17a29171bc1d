# Assigning audits to slow auditors

## Problem

Our tests had a few auditors that each finish many audits per round. An auditor of a large model has
a host's hardware and finishes about one. The first run of the planning model with such auditors
showed that purely random assignment wastes much of their capacity. The leader kept starting audits
until the emptiest queue was full, so the other queues outlasted the audit timeout. Audits were then
reassigned and run twice, and coverage targets were many rounds old when their turn came.

## Decision

Two changes, which were measured only together:

1. A coverage audit under the `latest` rule goes to the beacon's first choice *among auditors with
   free capacity*. We had rejected that because a colluder always has room. It gains nothing here: the
   target is predictable, so its partner can simply submit honest work for it. Samples, screens,
   repeats, block draws, best-effort audits and all reassignments still ignore capacity.
2. The capacity that counts is one audit plus a quarter of the auditor's passes in the last round
   length, whatever it declares. Otherwise a silent auditor could hold 64 audits at a time.

| Audits per round | Auditors | Before: pace, lag in rounds | After |
|---|---|---|---|
| 75 | 3 | 0.985, 14.2 | 1.00, 13.2 |
| 75 | 75 | 0.54, 27.0 | 0.93, 14.2 |
| 150 | 6 | 1.00, 6.7 | 1.00, 5.7 |
| 150 | 150 | 0.78, 18.6 | 1.00, 8.9 |

Rows 1, 2 and 4 also changed `coverage_rounds` from 3 to 6, which is below their lag. Commit f755348
has the earlier assignment.

## Ranking in constant time

Rendezvous hashing ranks every auditor for every audit, inside the transition of every node. With all
hosts auditing everything, that is quadratic. The ranking now starts with 16 random participant
indexes and falls back to rendezvous hashing. It still does not depend on who is live.

| Volunteers | CPU time to assign one round, before | After |
|---|---|---|
| 600 | 225 ms | 7 ms |
| 3,000 | 3,263 ms | 34 ms |

## The live set is ledger state

A new leader knew only the auditors that had polled it so far, so a colluder that polled fastest got
every pending audit. Waiting a few seconds after each election would have idled the auditors. The
ledger now holds the live set, entries carry only its changes, and a new leader keeps its members for
4 s.

## The only live auditor

The referee used to take an audit only if no *enrolled* auditor was eligible. A run with two hosts and
four enrolled auditors, of which only one host still audited, stopped at the backlog bound with round 2
final and round 10 committed: nobody could audit that host. A single dedicated auditor stalls the same
way at its first repeat.

The referee now takes an audit for which no *live* auditor is eligible, and the leader logs a change
of the live set that has this effect even if it assigns nothing. The transition is unchanged. With no
live auditor at all, audits still wait, because a large run's whole load would overwhelm a referee.

## What remains

An overdue audit moves on to another auditor. If honest auditors are overloaded even by the sample,
audits drift to whoever answers, colluders included.
