# Suspected fakes kept the referee from getting a reference

**Found by** an independent test of the servers, by a model that had not written the code, on real processes. [Logging such fakes](rechecks-of-suspected-fakes.md) had caused it.

**Symptom.** A repair found 24 final fakes in an ended run, and convictions voided every pass. No further verdict came, so `hand-over` and `data remove` waited.

**Cause.** The verdicts waited for a reference. Only the recheck of an honest contribution could restore one, and the waiting fakes left the leader no room to request it.

| Attempt | Result |
|---|---|
| The leader requests a batch whenever a whole one fits | Passed with 12 fakes, failed with 24. The leader could also fill all 64 rechecks, so that no suspected fake was logged |
| Four rechecks are reserved for the leader | Passed once with 24. By reading, fakes that are due fill those four too, and a stored ledger may be full already |

**Fix.** The referee needs no recheck for it. When its check fails, it also executes three contributions whose passes are void, from the latest final round that
had passes. A recheck would have made the same ones references. A round's reply names them in the new field `voided_hosts`. No rule or stored format changes.

- Their mismatch proves nothing, since they are likely fakes. A challenge therefore still ends the wait.
- Unaudited contributions do not count: one host with the referee's wrong dependency would override every passed reference.
- Earlier rounds are not searched, for [the usual reason](final-fakes-as-references.md).

The rechecks are shared differently too.

- The leader requests those of the 48 earliest due rechecks that the ledger lacks, whenever it has any room.
- A referee logs suspected fakes only below 60 rechecks, and works on all 64 instead of the first 32. In a run of fakes, the earliest due ones then still complete, which a hand-over from before the fakes needs.
- From 60 on, a removal and a hand-over wait, because a suspected fake may be unlogged.

On real processes, a plug-in's referee was restarted after its first verdict. Before the fix it stayed at 1 of 24 advisories for 180 s. It now reached 24 in 18 s, and 80 of 80 in 58 s.
A ledger that the earlier build had filled with 64 rechecks reached 80 within 35 s of the upgrade.

**Cost.** A failing check has up to three more executions. The leader logs up to one request per second while rechecks complete.

**Tests.** The first two of `tests/referee/test_voided_references.py`, and the last three of `tests/replica/test_due_rechecks.py`.
