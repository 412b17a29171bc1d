# A referee without a reference trusted its installation

**Found by** an independent test of the latest fixes, by a model that had not written the code, on real processes.

**Symptom.** After `data remove`, a plug-in's referee was restarted with a wrong dependency. It convicted the cheater and all three honest volunteers.

**Cause.** The search for references skipped every round before the latest exclusion. After the first final round, finding none passed the check.

**Fix.** Referees and volunteers skip only the contributions that read removed chunks. The model that made this fix then looked for other ways to have no reference,
and reproduced each in a simulated cluster:

| Situation | Before | Now |
|---|---|---|
| The latest eight final rounds have no usable pass, because of sampling, convictions or a removal | A plug-in's referee convicted | It must reproduce a passed non-final contribution. If none exists, a header or a challenge that it has reproduced since the latest finality counts |
| The same before a mass conviction with a built-in program | A referee with faulty hardware convicted every host | It must have reproduced any signed result, [also if every round is final](mass-conviction-in-an-idle-run.md) |
| The check ran for a variation, before any case had a result | Its outcome permitted convictions for one round length | Such an outcome is not reused |
| A challenge arrives after its case has begun to wait | It did not count as a match, so the wait had no end | The guard keeps the results of waiting cases |

A reference that answers `not_found` also no longer makes the referee drop a stored case. That was only read, and has no test.

**Rejected without building them.** Never counting a challenge would let a run's only host stop it by cheating right after a removal. Searching more rounds
would accept [a release that matches early rounds only](final-fakes-as-references.md).

**Cost.** Without a reference, convictions wait for one honest host or challenger. The limit from before the first final round applies then too: a wrong referee convicts
beside an equally wrong party, unless a passed contribution contradicts both.

**Tests.** `tests/referee/test_final_fakes.py`, from `test_only_contributions_that_read_removed_data_are_no_references` on.
