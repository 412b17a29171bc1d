# A removal of data discarded the audits of a convicted key's final work

**Found by** an independent test of restores and proofs, by a model that had not written the code.

**Symptom.** A colluder had passed a fake in round 3. Its executor was convicted later, and `data remove` succeeded before the audits, newest first, reached round 3. The round never got an advisory, and `fetch --fully-verified` accepted it.

**Cause.** The removal waited only for rechecks. The ledger counts each slot that read removed data as settled, so queued and pending final audits, and presumed passes, were dropped.

**Fix.** The replica that takes the order reads the final rounds that a queued range covers, requests a recheck of each such reader, and refuses until the referee has answered. A presumed pass of a round before the exclusion blocks the removal too, because a removal lists no struck slot. No rule of the transition changes.

| Option | Result |
|---|---|
| Wait until the audits reach those rounds | A model of 1.2 billion parameters has one pending at a time, so an old round can be days away |
| Re-execute every reader | Blocks a takedown for days on a large fleet, whose readers have two passes each anyway |

**What has no fix.** A final fake whose executor is convicted only after the removal stays unproved: its input is gone. The same holds for a conviction that is logged between the replica's check and the order.

**Cost.** One referee execution per reader of a convicted key, before the removal.

**Test.** `tests/referee/test_removal_waits.py`. The simulator exempted every final fake that read removed data, and now only one whose removal preceded the conviction.
