# Export and offline replay

## Problem

Replay must check everything that the transition takes on trust, without holding the ledger or the
updates in memory, within 1.5 times the cost of reading, hashing, checking signatures and summing.

## Bases of the referee's re-executions

A verdict can concern a base on an abandoned branch, in a non-final round or far back among the
final rounds.

| Option | Cost |
|---|---|
| Export each such base | 4.8 GB per verdict at 1.2 billion parameters |
| Find the verdicts first, and keep their weights during the replay | A second run of the transition, and one checkpoint in memory per waiting verdict |
| Walk deltas from the checkpoint that is final when the verdict is logged (chosen) | At most one delta per commit, against 600 updates per round |

Deltas are exact integers, so the walk also goes backwards. The exporter and the replay share one
scan of the ledger, so an export holds exactly the files that a replay reads, and any changed byte
is noticed.

## Speed

One export of the decoder with 600 hosts and 100 rounds: 59,871 updates (5.6 GiB), 89,118
signatures and 13,679 entries, read from the page cache. Each figure is one run at low priority on a
32-core AMD EPYC with a load average above 60, so only the CPU times are meaningful.

| Stage | CPU seconds |
|---|---|
| Signatures | 9.0 |
| Hashing | 2.2 |
| Summing | 1.3 |
| Reading | 0.8 |
| Floor: the sum of these | 13.3 |
| The ledger transition, which the floor omits | 2.7 |
| Replay on one thread (173 MB resident) | 16.7, or 1.26 times the floor |
| Replay on four threads | 19.3, in 14.8 s of wall time: 4.5 times the floor on four cores |

The target is met on one core and missed on four. Apart from the machine's load, the transition is
sequential Python and holds the interpreter lock. It alone caps the speed-up near 6, and each
thread needs that lock again after every signature and every 100 KB update.

Threads were the first choice, because the kernels release the lock and a checkpoint is shared
without a copy. Signatures, sums and re-executions now run in worker processes, unless the export
is too small to repay their start or the model too large to copy. On an idle machine, one run each,
that took 1.8 times the floor on 4 cores and 10.5 times on 32. Threads were not timed on an idle
machine, so the gain is not isolated. `--reexecute` reached 61% efficiency on 32 virtual cores, the
same rate as independent processes. [Parallel replay](parallel-replay.md) continues from there.

## Checkpoint files

int32 tensors would match the digests directly, but frameworks cannot fine-tune them. Q16 weights
below 2^22 are exact in float32, so the file holds float32, and verification converts back and
rejects any value that does not survive the round trip.
