# In a version 1 run, an amended audit policy weakened opened rounds

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** A round that opened under `audit_rate = 1` became final with 1 of 4 contributions re-executed, after the owner had
lowered the rate. Its certificate said so.

**Cause.** In version 1 each seal adopts the latest policy, also the seal after a rollback. That transition cannot change, because release 0.1.0 must still replay such a run.

**First decision.** Only the documents were corrected, because a refusal would break a command that release 0.1.0 accepts. That left rounds with less checking than they opened with.

**Fix.** While a round is not final, replicas refuse an order that lowers the sample, the repeats or the screens, lengthens `coverage_rounds`, or leaves a coverage rule. A stricter policy still applies at once.

**Cost.** To weaken the audits of a version 1 run, the owner pauses it and waits for finality. The simulator's owner now accepts that refusal.

**Test.** `tests/ledger/test_amended_terms.py`.
