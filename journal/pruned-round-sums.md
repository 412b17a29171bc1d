# Retention keeps a round's sum

## A pruned fake could never be replayed

The documents admitted this, and the simulator skipped its replay in that case. A colluding auditor can pass a fake, retention
then deletes it, and no re-execution reproduces it.

| Option | Result |
|---|---|
| Prune only what the referee re-executed | Prunes almost nothing |
| Continue from the stored delta | It gives the weights, but not the optimizer state |
| Keep the sum in the result file | Three local copies for good, which can exceed the one archived copy that retention deletes |
| Treat the sum as the round's content (chosen) | The archiver, the scrubbers and repair handle it like the updates |

The ledger's aggregate digest verifies the sum. A lost group now replays pruned rounds from the archived sums, without a referee.
Pruning no longer waits for a snapshot, because a rollback can replay from the sums. That wait had stopped a run on a disk of the size that
`plan` stated.

A round with an abandoned commit keeps its updates, because replay subtracts single ones from it. So does a round whose result
varies, which an independent test of the operator's tools, by a model that had not written the code, saw pruned.

**Cost.** Format version 3. Retention keeps 4 bytes per parameter and round as a rule, and saves nothing with fewer than four
dense int8 updates. At 1.2 billion parameters and 12 GB of updates per round, 4.8 GB stay (calculated). With an archive,
members download the updates once to add them. Adding them before the upload would avoid that, but would not cover rounds that are archived already.

A missed fake that the archive loses is the subject of [archived-round-parities.md](archived-round-parities.md).

## `data remove` raced with pruning

**Found** by an independent test, by a model that had not written the code. The archive paused for 5 s during a pruning. The owner
excluded and removed data meanwhile, since all members still served the updates, and the round could then never be replayed.

**Cause.** The pruner looked for an exclusion only before its calls to the archive, and served the updates until they ended.

**Fix.** It stores the sum first. It then withholds the updates, passes a read barrier, looks again, and only then writes the index.
The owner's check follows the logged exclusion, so either it finds the updates withheld, or the barrier finds the exclusion.

**Tests.** `tests/aggregator/test_pruned_sums.py`.
