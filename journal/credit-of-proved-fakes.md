# Proofs, rankings and successors disagreed about credit after a proved fake

**Found by** an independent check of recorded histories, by a model that had not written the code.

**Symptoms.** A substitute's fake lowered the honest host's signed credit. A host's own fake lowered only its proof, and not `/v1/participants` or a successor's inheritance. The pass of a proved fake still counted as work.

**Cause.** The credit notice subtracted advisories itself, by host instead of by executor, and the other readers subtracted nothing.

**Fix.** The verdict that adds an advisory lowers the three counts, and every reader takes them as they are. No rule of the transition reads them, so this needs no revision, and an upgraded run also corrects its earlier advisories.

**After a hand-over.** A successor kept the credit of a fake that its ancestor proved later. The ledger now keeps each loss, and notices and closing statements of revision 3 list them.
The inheritance names the slots that it already reflects, so a loss counts once, whichever came first. An inheritance of 0.4.0 names none, and reflects none. The closing statement of a `restore` lists no losses, because its successor inherits from the same state.
The advisories that successors already log were not enough: they name neither the passers nor the steps.

**What stays inexact.** A verdict's `FinalSlot` lists all passers of the fake, and not which passes counted. A false passer whose pass was a spare or a duplicate loses that slot's steps too. An exact count would need a new field in a stored record: msgspec 0.23 writes a positional record's default fields even with `omit_defaults`, so that would change every logged verdict's encoding.
Listing an uncounted passer twice from revision 3 on was rejected unbuilt. A `FinalSlot` is built before it is logged, so `replay` would refuse one that straddles the revision.

**Test.** `tests/ledger/test_credit.py`.
