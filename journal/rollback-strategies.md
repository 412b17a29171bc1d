# Who recomputes, and when

## Problem

After a conviction, either the hosts or the auditors can recompute the abandoned rounds. When
convictions arrive close together, each can start its own rollback, or they can wait for each other.

## Measurements

`python -m experiments.rollback_strategies` convicts two of 600 hosts with four rounds to re-derive.
Each row is one run on an idle 32-core AMD EPYC virtual machine, checked against a single-process
run. The hosts share 24 processes, and the six auditors 4. Batching is emulated by withholding the
proofs, and recomputation by auditors by stopping and revoking the hosts.

| Strategy | Gap between the proofs | Seconds from the first proof | Recomputed contributions |
|---|---|---|---|
| Hosts recompute (chosen) | 0 | 1.83 | 1,794 |
| Auditors recompute | 0 | 8.48 | 1,794 |
| One rollback per conviction (chosen) | 1 s | 2.90 | 2,632 |
| A batch of 1 s | 1 s | 2.92 | 1,794 |

## Decision

Hosts recompute. The time follows the cores, and a real run has 600 machines against a few auditors,
so its gap is larger than this one. Auditors remain substitutes for hosts that have left.

Each conviction rolls back at once. Even with a batch that is exactly as long as the gap, batching
saved no time, because the rollback after the last proof is the same. It saved 32% of the
recomputation here, but in a live run the hosts would spend the wait on a lineage that is about to
be abandoned, and every lone conviction would be late by the batch's length. Simultaneous proofs
wasted nothing without batching.

## Depth and failover

`benchmarks.rollback` with 600 hosts and full re-derivation on 32 cores, before aggregators used direct I/O:

| Rounds | Leader killed | Machine | Rollback of each run, s | Floor, s | Target, s |
|---|---|---|---|---|---|
| 4 | No | Dedicated | 1.72, 1.82, 1.72 | 0.84 to 0.90 | 2.21 to 2.28 |
| 16 | No | Dedicated | 8.06, 8.49, 8.72 | 4.13 to 4.30 | 9.76 to 9.96 |
| 4 | No | Shared | 2.09 (**missed**), 1.88, 1.88 | 0.55, 0.62, 0.68 | 1.86, 1.94, 2.02 |
| 16 | No | Shared | 9.08 (**missed**) | 2.94 | 8.32 |
| 4 | Yes | Shared | 2.01 | 0.56 | 3.38 |
| 16 | Yes | Shared | 9.08 | 3.08 | 10.00 |
