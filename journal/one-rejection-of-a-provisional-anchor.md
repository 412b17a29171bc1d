# One replica's wrong value restarted a healthy referee

**Found** by simulator seed 34004213 with the feature `wrong_cache`. A replica with a wrong outline rejected the referee's provisional
anchor, and the referee restarted itself.

**Cause.** A follower took one rejection for proof that it had followed another ledger.

**Fix.** It gives up an anchor only after two replicas, or the only one, have rejected it with no acceptance between.

**Test.** `test_one_replica_that_rejects_a_provisional_anchor_causes_no_restart` in `tests/replica/test_follower.py`.
