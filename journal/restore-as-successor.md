# A restore continues as a successor

**Problem.** The documented restore unpacked a copy of every node and started it. On real processes, with two running volunteers that had seen the later history,
the restored cluster certified a second checkpoint for a final round, `fetch` returned it with exit status 0, and a key that had been convicted after the backup contributed again.
Whoever held the file of a lost order could submit it. [An earlier entry](restore-limits.md) proves that restored nodes cannot know what they have lost, and concluded that no fix exists.
That assumed that they go on under the same run id.

**Decision.** `restore` closes the lost run and creates a successor. Every signature names a run id, so one new id invalidates all lost orders, headers and beacon values,
and the successor cannot certify a round of its parent. What is left is to lose little, and to say what was lost.

## Options

| Question | Option | Outcome |
|---|---|---|
| Identity | An incarnation number that orders name | Rejected. It fixes orders only: round 40 of two incarnations would still be two certificates of one run, which released verifiers call a fork |
| What a backup is | A copy of the stopped nodes, with a marker | Rejected. It stops training, needs a shell on every machine, has the size of the history, and can be started in place |
| | A download from the running nodes | Chosen. It has the ledger, the dataset and one checkpoint, and no replica key. A copy of the nodes remains a source: it is started, serves only reads, and is downloaded in the same way |
| How `restore` reads | Through `hand-over`, against restored nodes | Rejected. `hand-over` finalizes the open rounds, which is the fork, and it knows nothing later than those nodes |
| | From files, by applying the longest surviving ledger | Chosen. A backup, an export and the archive all hold ledger entries, so one transition gives convictions, pardons, orders and enrollments |
| Excluded data | Refuse until the owner edits the source files, as `hand-over` does | Rejected. The sources may be lost too, and tokenizing takes hours |
| | Cut the chunks out | Rejected. It moves the held-out range and breaks a plug-in's fixed-size records |
| | Write each chunk's replacement in its position | Rejected. A later takedown of a document would miss the duplicate of its first or last chunk |
| | Zeros, and the exclusion as the successor's first order | Chosen. Hosts read by the same rule as before |
| A checkpoint has no optimizer state | Start it and the schedule afresh | Only if no source has one: a decayed rate would jump back to its peak |
| | Zero moments at the old step count | Rejected by calculation. The first step would be 1.41 times the rate, against 0.25 for a new optimizer and about 0.38 for noisy gradients in a steady state |
| | The newest earlier moments, with the step count advanced | Chosen. Its effect on the loss was not measured |
| A certificate is newer than all weights | Continue from the older round, with a note | Rejected. Somebody may have the checkpoint, so giving up final rounds takes `--round` |

## Details that were wrong at first

- The longest ledger is not the newest. Restored replicas append empty entries at indexes that the lost ledger had used. The sources are ranked by the latest certified link that their hash chain contains, then by their non-empty entries.
- A certificate lists advisories but no convictions, so a volunteer's certificate cannot bar a key. Volunteers also keep the cosigned report of verdicts, and submit it to the successor. That report first lacked advisories and withdrawals, and a probation in it counted as a pardon.
- An open challenge of a final round was dropped silently. A backup lacks the base weights to re-execute it, and a plain refusal would let one auditor block every restore, so `--round` accepts it.
- A replica that answered `not_found` counted as lost, so a live run of an earlier release could have been closed. Any answer but that of a restored replica now refuses.
- Data directories of earlier releases have no stamp, so their replicas did not notice the copy and went on. All 11 stored runs showed that. `restore` now marks them before it starts them.
- An export's entries after its certificate are not authenticated, and are ignored. A certificate that lacks a known key replacement counts only if the ledger contains it.

## Which defences went

A volunteer no longer returns to a restored predecessor that trains again, or weighs a paused successor against it. The owner's invite counters went when the ledger began to assign indexes.
Order numbers from the clock, the numbers in the user's state directory and the second signature of an order stay. They guard against an old `owner/` and against a snapshot of every machine, which nobody declares.

## Limits

A round that became final and reached no backup, archive, export or volunteer is unknown to the closing statement. A revocation after the last surviving entry is lost, because only the ledger records it.
An owner who cannot reach a run that is still training can close it by mistake.

**Tests.** `tests/owner/test_restore.py`, and `tests/compatibility/test_restore.py` for the runs of each release.
