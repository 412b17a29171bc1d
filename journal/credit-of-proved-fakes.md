# Proofs, rankings and successors disagreed about credit after a proved fake

**Found by** an independent check of recorded histories, by a model that had not written the code.

**Symptoms.** A substitute's fake lowered the honest host's signed credit. A host's own fake lowered only its proof, and not `/v1/participants` or a successor's inheritance. The pass of a proved fake still counted as work.

**Cause.** The credit notice subtracted advisories itself, by host instead of by executor, and the other readers subtracted nothing.

**Fix.** The verdict that adds an advisory lowers the three counts, and every reader takes them as they are. No rule of the transition reads them, so this needs no revision, and an upgraded run also corrects its earlier advisories.

**What stays inexact.** A verdict's `FinalSlot` lists all passers of the fake, and not which passes counted. A false passer whose pass was a spare or a duplicate loses that slot's steps too. An exact count would need a new field in a stored record.

**Test.** `tests/ledger/test_credit.py`.
