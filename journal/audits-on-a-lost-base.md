# An audit on a lost base stopped finality for good

**Found by** reading the documents' own limits, by a model that had not written the code. Reproduced in the simulator.

**Symptom.** A group without an archive lost every disk while a fake was committed. The fake was convicted and the rounds were recomputed, but the next round never became final: "round 3 has 3 required audits pending", or a struck update that the referee had to check.

**Cause.** Audits and checks survive a rollback, or a cheater could escape them through one. Their base held the fake, whose bytes nobody can compute again.

**Fix.** While finality is overdue, the referee asks every member of the group for one byte of each abandoned delta under such a base. If all answer that one is irreproducible, it logs a `variation` for each waiting slot. That entry already ends a slot's audits and disputes, treats struck work like a fake and convicts nobody.
It is used only on a base that its round has replaced, so no host loses a slot. A timeout or any other error counts as "the delta exists".

A new entry that presumes the header false was the first plan. It needs a revision and a change of the compiled rules, and would not help a version 1 run.

**Cost.** A fake among those slots is never proved, though none of them is in the lineage. `/v1/incidents` lists them with the varying slots.

**What has no fix.** A *final* round with a missed fake, or one that read removed data, is lost with its last copy.

**Test.** `tests/referee/test_lost_bases.py`.
