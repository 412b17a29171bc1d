# Changing the local steps of a running run

**Problem.** The step count was fixed in the manifest, so an owner who learned the fleet's speeds had to start a successor. It is an input of every slot: an executor or auditor with a wrong count signs a false result.

| Option | Result |
|---|---|
| A field of `Slot` | The cleanest: a wrong count is another slot, and needs no confirmation. But a slot is an array in signed and hashed records, and msgspec writes a trailing default of an array, so every released encoding would change |
| Another kind of element in the list of exclusions | No new plumbing, but each reader of that list would have to filter it, and clients of 0.3.0 could not decode the reply |
| **A second list beside the exclusions, under one digest** | Chosen. The confirmation by two replicas, the digest after a header's signature and the handling of restores apply unchanged |

**Decisions.**

- *The dataset view carries the amendments.* `iterate_contribution` derives the program from it, so no caller can pair one round's data with another's steps, and the interface of runners did not change.
- *A challenge names the training.* An auditor of 0.3.0 confirms the exclusions, ignores the new field, computes the old steps and would be convicted for its challenge. The transition rejects a challenge that names other training.
- *So does a pass.* The first version let it copy the header's digest. A review by another model showed that a cheater could then execute the old steps, and have an auditor of 0.3.0 pass them. Both now name what the execution applied.
- *A trace claim names it too,* so a fraud proof can carry the list as untrusted input. Otherwise amended rounds would have no proofs, like slots that read a replacement.
- *The Llama's position in its shuffle* was the round times the steps. It is now the sum over the earlier rounds, or a lower count would repeat data.
- *The norm cap stays.* Aggregators check it, and the outer optimizer ignores the scale.

An added dataset would be another field of `TrainingChange`. A rising learning rate needed none of this, because no slot reads it: a schedule may now exceed 1, up to a rate of 1, for which the optimizer was already exact.

**Sizing.** `init` and `plan` bisect for the most steps at which 90% of the reported machines finish in time and can audit under the cap. Equal machines are bound by the audits, at 42% of a round. Admitting all by default would let one slow
machine set the size, and admitting half would double the share of the audits that a fast colluder can draw.

**Tests.** `tests/referee/test_amended_training.py`, `tests/owner/test_work_sizing.py`, and the simulator's features `incident`, `owner_orders` and `restores`.
