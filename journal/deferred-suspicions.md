# A key's 65th equivocation was dropped

**Found by** the model that wrote [the trials of equivocations](equivocation-on-a-varying-slot.md), which left it as an expected failure.

**Symptom.** While 64 suspicions of one key were open, its next equivocation convicted nobody. If all 64 slots varied, the key stayed unconvicted.

**Cause.** The limit bounds the ledger's state. The aggregator treated "not now" like "never", and deleted the proof.

**Fix.** It keeps the proof, also across a restart, and logs it once the referee has settled another. The leader does not apply the limit,
because it has no durable place for a proof, and finds only pairs for non-final slots.

**Cost.** An aggregator can hold two headers for each slot that the ledger gave to the key, until the key's conviction.

**Wrong guess.** The first test restarted the aggregator, and passed without the fix: both headers were still in `headers.segment`, so the restart found the pair again.

**Test.** `test_equivocation_beyond_the_bound_is_logged_once_another_is_settled` in `tests/referee/test_suspicions.py`.
