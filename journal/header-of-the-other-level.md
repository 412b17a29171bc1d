# A header of the other work level hid an equivocation

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** For its slot of a final round, a host uploaded a header that named the other level, and then a second header of the right one. It was never convicted.

**Cause.** The detector kept one header per executor and slot. Both levels count as current once the round is final, so the first header stayed and the second was dropped uncompared.

**Fix.** The detector keeps one header per slot and signature suffix, which removes its special case for outdated exclusions. Two suffixes are still never paired, because an honest host can sign both across a restore. Uploads admit at most two suffixes for a slot, so the limits on kept headers hold.

**Test.** `tests/aggregator/test_hidden_equivocations.py`, in every order of the three headers.
