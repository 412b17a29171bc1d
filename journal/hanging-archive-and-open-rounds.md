# A hanging archive stopped the repair of non-final rounds

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced on real processes.
The archive accepted connections and never answered. A member that had missed some rounds started while its peers were down. After one of them had returned,
the next round became final only 149 s later, although the documents say that rounds continue during an outage of the archive.

**Cause.** One loop repaired all non-final rounds. If no peer supplied a delta or a struck update, it asked the archive, and waited for that request's
timeout, for a free thread and for a probe. Meanwhile it copied no update.

**Fix.** That loop asks only the group, and the referees for accepted updates. A second one takes the rounds in which the group did not supply a delta or a struck update.
It asks the archive, and then recomputes the object as before. The first loop keeps trying meanwhile.

A short timeout was rejected: a slow archive can have the only copy of a large delta.

**Cost.** Both loops can download the same object once. An object that no member has still waits for the archive's timeouts before it is recomputed.

## Final rounds

The same hang kept a replacement, with one peer, from storing any final round for the 120 s that were observed. That included the rounds that the archive did not have yet. The run continued.

| Cause | Fix |
|---|---|
| Three readers of archived rounds held all of the peer's permits for reads of updates | Archived rounds have their own permits |
| The probe after a failed read hung too, and outlasted the backoff. So the next attempt hung again | The backoff starts again after such a probe |

The first fix alone changed nothing in those 120 s. With both, the replacement had the unarchived rounds after about 60 s: one read's timeout and one probe's.
Its new final rounds still stay in their upload segments while such an attempt hangs.

**Tests.** The last three of `tests/aggregator/test_archive_faults.py`.
