# A false challenge or an equivocation did not ban a key whose probation was pending

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** A key faked a slot, and challenged a correct header while that dispute was open. Both were proved, and it still returned on probation. So did a key that equivocated after its conviction.

**Cause.** Every rule skipped a key that was already convicted, except the one for false passes. The aggregators also dropped such a key's headers as evidence.

**Fix.** Under revision 3, both offences exhaust the pending probation. One function, `is_punishable`, tells the transition, the leader and the aggregators whether a proof can still change a key's standing.
One fault counts once, so three things exhaust nothing: a second proof about the slot of the conviction, a further false header of the same incident, and a plug-in's pair, which nobody tries while its key is convicted.

The first conviction stays the recorded one. A second would need a second place in certificates and exports, and the ledger entry holds the evidence.

**Test.** `tests/audits/test_pending_probation.py` and `tests/aggregator/test_hidden_equivocations.py`.
