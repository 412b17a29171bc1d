# A parity that every member had skipped was never built

**Found** as a lead by an independent test of the servers, by a model that had not written the code, and reproduced on real processes.
The disks were short when an outage of the archive ended, so they deleted their rounds without a [parity](archived-round-parities.md). They then got space.
When the archive later lost a round with one missed fake, its updates answered 404 for good. Only the backup's sum remained.

**Cause.** The scrubber copied a missing parity from a peer, but the disks of a group are usually short together.

**Fix.** It now builds that parity from the archive's blocks. Nothing evicts a parity, so the space rule has two cases.

| Round | Condition | Reason |
|---|---|---|
| After one that has a parity on this disk | A new round still fits | `plan` counts it. A disk that is full of backups has no spare space, and evicts one instead |
| Any other | `keep_backups`, and spare space for twice the parities of all final rounds | Release 0.2.0 may have archived it. Parities for all of those could stop a run whose disks were sized without them |

**Cost.** Each such round is downloaded once more, at the scrubber's rate, by at least one member.

**Not covered.** A round that retention has pruned meanwhile has no updates to build it from. Its backup holds all that the archive does.

**Tests.** The last two of `tests/aggregator/test_parities.py`.
