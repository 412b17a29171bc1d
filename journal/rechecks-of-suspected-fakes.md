# A removal erased the inputs of a fake that a repair had found

**Found by** an independent test of the servers, by a model that had not written the code, on real processes.

**Symptom.** A repair found two final fakes, and the referee was killed before its verdicts. `data remove` succeeded meanwhile. No advisory followed, and `fetch --fully-verified` exited with 0.

**Cause.** [Only the referee's disk held the case](fakes-found-by-a-repair.md). A hand-over did not wait for it either.

**Fix.** In a version 2 run, the referee logs a `recheck` of the header before it answers the repair. That command exists, so no rule or format changes.

- A removal waits for it, and any referee can settle it, also after the first has lost its disk.
- Its verdict can void other passes, so every removal and hand-over waits, whichever round it concerns.
- A replica accepts the request only for a header and base that a final round holds. No verdict could end any other, and the leader would request no further batch.
- A stored case that the ledger lacks is logged as soon as it can be: after an upgrade, or once its round is final.
- The ledger holds 64 rechecks, so the leader's batches are now of 48. A case that finds no space follows when another ends; at least 16 such cases make a removal wait meanwhile.

Asking the referees at each removal was rejected: one that is down would block every takedown.

**A mistake of the first version.** In an independent test, convictions voided every reference of an ended run. The suspected fakes then waited for a reference, and the
leader requested no batch, which would have supplied one, while they were pending. It now does whenever a batch fits (`test_pending_recheck_of_a_suspected_fake_delays_no_due_recheck`).
A built-in program's referee also needs no reference once every round is final, as before (`test_built_in_referee_of_a_complete_run_waits_for_no_reference`).
**Still open:** with more than 16 waiting fakes no batch fits, so the referee needs an auditor's challenge, as `program_mismatch` says. Real processes passed with 12 fakes and
failed with 24. Reserving a few rechecks for the leader should fix it (`test_suspected_fakes_leave_capacity_for_a_due_recheck`).

**Cost.** Such a repair needs a ledger that commits. A suspected fake delays removals and hand-overs until a working referee has settled it.
Version 1 has no rechecks, and no removals.

**Tests.** `tests/referee/test_suspect_cases.py`.
