# Adding a dataset to a running run

**Problem.** More data needed a successor: another URL, no credit, and a new download of the weights by every host. The data is an input of every slot, so a host with a wrong idea of it signs a false result.

**The order** is a field of [`TrainingChange`](amended-training.md). The confirmation by two replicas, the digest behind each signature and the refusal of 0.3.0's passes and challenges then needed no change.

| Question | Option | Result |
|---|---|---|
| Where the mix applies | In `ChunkMap`, like an exclusion | Programs would need no change. But a window that crosses a chunk would join two datasets, and which chunks are read would follow the first dataset's size |
| | **In the program's choice of windows** | Chosen. Each dataset has its own shuffle. A plug-in has to call `DataMix`, and `data add` refuses one that does not |
| Which positions it takes | A hash of each position | The earlier count is unknown without a scan, so windows would repeat within a pass |
| | Every n-th position | Slots take consecutive positions, so with a weight of 0.1 and ten hosts of one window, one host would get all of it |
| | **One drawn position per stratum** | Chosen. The count follows in constant time. The strata are those of the side with the lower weight, or a weight of 0.9 would fix the other side's positions instead |
| How chunks are named | A dataset index in every range | Exclusions and removals are released arrays |
| | **Dataset `i` starts at chunk `i * 2^32`** | Chosen. No record changed, and the replacement rule already worked on such indexes |
| How servers get it | The owner copies files | Nothing would show that they arrived before the order |
| | **An upload to a majority** | Chosen. Shards have 128 chunks, so that one is a request and can be replaced atomically through `Disk`, which the simulator implements. The first dataset's shards are written in place, and are outside the simulator |
| What a successor gets | The source files in its `run.toml` | The weights would be lost, and a restore has no source files |
| | Zeros in the excluded chunks, as in a restored first dataset | It needs an exclusion that names zeros |
| | **The kept chunks, joined** | Chosen. Nothing refers to an offset in an added dataset |

**A restore can put another dataset under the same index.** A host's cache is therefore compared by root, and the check of the inputs after an execution takes the root from the amendments that it signs.

**Found on the way.** The check of a successor refused any dataset equal to the parent's once anything was excluded, which is wrong if only added data was. A test that injected a fault into the checker's program lost it in amended rounds, because those derive their program again.

**On real processes.** A run that release 0.3.0 had created, with three machines and two volunteers, took seven additions while its rounds continued, one of them while an aggregator was stopped; that one fetched its copy afterwards.
Adding 60 MB of text took 7 s on shared cores. `watch` re-executed its samples, and `replay --reexecute` all 55 rounds.

**Tests.** `tests/{referee,owner,integration/llama}/test_added_data.py`, `tests/training/test_mixing.py`, and the simulator's features `owner_orders`, `restores` and `incident`.

## A restore dropped an exclusion of added data

**Found by** a model that had not written the code. A backup from before `data add`, with a checkpoint from after a `data exclude` of that dataset, restored without a word.
The repeated `data add` then trained on the excluded document. The checkpoint names only chunks of a dataset that no source has, so nothing can recognize the document. `restore` now treats that like any
exclusion whose chunks it cannot find: it refuses, or with `--skip-exclusions` starts paused. An `owner/` with the document's hashes makes `data add` refuse it instead.
