# `hand-over` and `restore` never met random faults

**Found by** a review of the tests, by a model that had not written the code. The simulator had only a scripted parent and copies of disks. The two commands ran in scripted tests, and no successor of theirs ran under faults.

**Design.** `tests/simulation/successors.py` runs the owner's production code on a temporary run directory, with simulated sessions. About 8% of the seeds from 1,000 on have one of two features. The earlier seeds keep their workloads, so CI runs 40 more for each feature.

| Feature | Under faults | Then |
|---|---|---|
| `hand_over` | The command, which fails, is interrupted and is repeated | It must continue the last round |
| `lost_run` | `backup`, which fails and is interrupted. The backup, the archive and a volunteer's certificate are copied at a random moment | `restore` must read a true prefix of the ledger, and continue the latest certified round, or else the backup's with `--round` |

The successor must have the oracle's weights and optimizer state, the keys that the model admits and no others, and their credit. It then runs as a second simulation, on the files that the command wrote, under eight kinds of fault and all checkers.
The lost run goes on after its copy, so that one seed still checks it to its end.

**Rejected.** A load test on real processes needs a run without enrolled hosts, and no seed would repeat a failure.

**A false alarm.** The first check demanded that a backup alone restores without `--round`. A later backup that fails still [stores the newer certificate](failed-backup-after-added-data.md), so `restore` names the round that it would give up.
The check now accepts that refusal only after such a backup.

**Result.** No product bug in 224 seeds with `--check-history`. Such a seed takes 10 to 15 core-seconds. The planted bugs `inherit_banned_keys` and `restore_without_the_optimizer_state` are each caught in most seeds.

**Not covered.** Takedowns, added data, sign-up links, two work levels and changed servers in the parent, a parent that still answers its successor, a second generation, and stopped nodes as a source. Scripted tests have those.
