# Taking data down

Blanking 2 kB of the dataset stopped the aggregator and failed every replay, because the manifest pins one
Merkle root and a contribution is a function of the manifest.

## How a round avoids a document

Only the last option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Refuse every slot that would read it | Execution stays a function of the manifest. But with 512 windows per slot, excluding 1% of the data bars 99.4% of the slots, and a small fleet can miss `min_contributions` for good |
| Draw other windows | Every program, plug-ins included, would have to know the exclusions, and released programs must keep their behaviour |
| Read zeros | Simple, but the model trains on runs of token 0 |
| Read another training chunk at the same offsets | Chosen. Programs are unchanged, and the replacement has its own Merkle proof |

An exclusion starts with the first round that has not opened, so a rollback never changes a round's data.

## Keeping honest hosts safe

An executor that misses an exclusion signs a false result. Duties therefore carry the exclusions in the same
reply as the work, and an executor asks a replica about any round that no such reply covers. The referee's two
executions share one list, so it compares their chunks with a replica's list before a verdict.

A fraud proof is checked without the ledger. Whoever kept the excluded chunk could use it to disprove a true
claim about a replaced one. Binding the exclusions into claims needs a new signed record and new verifiers.
Instead, an honest party signs no claim about such a slot, and the referee re-executes it. That costs the small
proof for those slots only.

## Removal

Replicas do not run the program, so they cannot tell which slots read a chunk. The owner's order lists them.
The ledger then rejects challenges of exactly those slots, which no referee could settle and which would hold
finality for good. Rejecting all challenges of earlier rounds would need no list, but would let any removal
prevent advisories. Replay does not use the list: it computes which slots read the removed chunks.

Not built: restoring pruned updates by re-execution before a removal.

## What a review and fault tests found

A removal survived an aggregator that was down, one that had written the list of chunks but not erased them, one
with an empty disk and the original dataset, a killed leader, a rollback and retention. These faults lay around it:

| Fault | Fix |
|---|---|
| A conviction of an auditor after a removal made the leader request a recheck that no referee could execute. It requests a batch only when none is pending, so no later contribution was ever verified again | The leader and the referee skip such slots, and replicas refuse a removal that a pending recheck needs. Dropping rechecks in the transition would be simpler, but would change the result of stored ledgers |
| `hand-over` read the source files again, so the successor served and trained on the excluded documents | It refuses an unchanged dataset. Inheriting the exclusions would have restored the removed bytes on the new servers |
| The documented systemd unit made the node directory read-only, so no aggregator could erase anything. Found by reading; the unit was not run | The unit allows it, except for the keys and `node.toml` |
