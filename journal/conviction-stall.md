# The stall of a conviction, and the frozen transition

## Problem

A conviction refreshed the audit of every contribution of every non-final round, on each node's event loop. With 20,000 hosts and six such
rounds, that took about 0.76 s, against an election timeout of at most 1 s.

## Decision

`record_convictions` refreshes a contribution only if its audit is unsettled, or if its executor or one of its auditors is convicted, or its
executor is in a dispute. One loop per round rebuilds the coverage. Version 1 runs still refresh everything, because a seal can change the policy
from which a phase follows.

The order of dictionaries is state and enters the digests of draws, so equal results are not enough. `tests/oracle` keeps the plain transition and
compares the encoded state after every entry. For this change it also ran on 153 stored, random and simulated ledgers (158,992 entries) without a
difference. Twelve seeds of each of the three wrong-value features passed.

## Measurements

One modelled, fully audited ledger of 20,000 hosts; thread CPU time without garbage collection; three alternating runs on a shared machine.

| ms, median and range | Before | After |
|---|---|---|
| A conviction (two per run) | 764 (695 to 816) | 392 (345 to 438) |
| `Finalize` (three per run) | 149 (122 to 172) | 125 (82 to 154) |

What remains is three scans of all non-final contributions, and the refresh of about 10,000 unsettled audits. The stall is still
proportional to the fleet. A scan of one column of a table would take a few milliseconds.

## Not built

| Option | Evidence |
|---|---|
| Tuning `Accept`, `DrawAudits` and `RecordPasses` in Python | They cost 8, 27 and 21 µs per contribution in one run, and the profile is flat: the largest function, `refresh_audit`, has 20% with its callees |
| Caching `hash_draw_inputs` | Encoding its input has 4% of that profile, and the leader must hash the memory from which it draws |
| A table of contributions with compiled kernels | It is the only large gain: a prototype without convictions, disputes and sampling applied the three entries in about 4 µs. It cannot be introduced in parts, because the planner and the draw check would be slower on row views than on objects (an estimate). The accessors of `Round` and `AuditState` and the frozen transition prepare it |
