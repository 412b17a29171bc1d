# A removal erased the inputs of a fake that a repair had found

**Found by** an independent test of the servers, by a model that had not written the code, on real processes.

**Symptom.** A repair found two final fakes, and the referee was killed before its verdicts. `data remove` succeeded meanwhile. No advisory followed, and `fetch --fully-verified` exited with 0.

**Cause.** [Only the referee's disk held the case](fakes-found-by-a-repair.md). A hand-over did not wait for it either.

**Fix.** In a version 2 run, the referee logs a `recheck` of the header before it answers the repair. That command exists, so no rule or format changes.

- A removal waits for it, and any referee can settle it, also after the first has lost its disk.
- Its verdict can void other passes, so every removal and hand-over waits, whichever round it concerns.
- A replica accepts the request only for a header and base that a final round holds. No verdict could end any other, and the leader would request no further batch.
- A stored case that the ledger lacks is logged as soon as it can be: after an upgrade, or once its round is final.
- The ledger holds 64 rechecks, so the leader requests only the 48 earliest due ones. A case that finds no space follows when another ends, and a removal waits meanwhile.

Asking the referees at each removal was rejected: one that is down would block every takedown.

**A mistake of the first version.** The suspected fakes could [keep the referee from getting a reference](suspected-fakes-without-references.md).

**Cost.** Such a repair needs a ledger that commits. A suspected fake delays removals and hand-overs until a working referee has settled it.
Version 1 has no rechecks, and no removals.

**Tests.** `tests/referee/test_suspect_cases.py`.
