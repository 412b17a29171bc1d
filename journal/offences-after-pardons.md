# Proved offences that convicted nobody

**Found by** an independent test of the ledger's rules, by a model that had not written the code. Part of it was a documented limit.

| Symptom | Cause | Under [revision 1](ledger-revisions.md) |
|---|---|---|
| A key faked the round that was open at its pardon. Once that round was final, the proof added an advisory, and the key kept its work in 9 non-final rounds | "The round had opened by the pardon, and the header fills no slot now" stood for "signed before the pardon" | The state keeps the headers that it accepts after a pardon for slots that the pardon covers. They always convict, also after a rollback has abandoned them |
| A colluder's duplicate or best-effort pass of a final fake did not convict it | The final record kept only counted passes | It keeps every signer |

Barring a pardoned key from the covered rounds was rejected: a seal may need it as a substitute.

## Equivocations in a covered round have no fix

A header has no signing time. Take a key with faulty hardware that signed header A before its conviction, and signs the correct
B for the same slot after its repair and pardon. Anybody who saw A can present A and B. A cheater that signs both after
the pardon produces the same bytes in the same order. A rule that convicts the second convicts the first, whose offence the
owner has pardoned. The cheater gains nothing: one header fills the slot, probation audits it twice, and it convicts if it is
false.

No format helps. A signature could name the pardon, as it now [names exclusions](signed-exclusions.md), but a cheater would sign the old form, which
must not convict. Refusing that form would take away an effect that the second header does not have anyway. Convicting whenever the ledger held
neither header before the pardon fails too: a paused aggregator can deliver two old ones late. `test_pardoned_equivocation_does_not_hide_a_new_one_from_the_leader`
signs such a pair before the pardon, and the expected failure in `tests/referee/test_known_issues.py` signs it afterwards. No node sees a difference.

A later review proposed that headers name their key's pardon count, that rounds accept only the current count, and that any pair with it convicts. It was not built: the cheater signs its first header with the current count and
its second with the old one. That pair equals the one of a repaired machine, so the rule would convict only a key that chooses to be convicted, at the price of a new header format for every volunteer.

The history checker used to exempt a pardoned key from every conviction. It now exempts only old evidence: a header of a round
that had opened by the pardon, and a slot for which the key was convicted.

**Tests.** `test_fake_after_a_pardon_convicts_although_its_round_is_final` and `test_uncounted_pass_of_a_final_fake_convicts`
in `tests/audits/test_revision.py`.
