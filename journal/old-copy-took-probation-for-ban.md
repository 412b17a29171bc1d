# With an old copy of its key, a volunteer took its probation for a ban

**Found by** an independent test of the volunteer's client, by a model that had not written the code. A key computed one wrong update in a successor, and was pardoned.
Started from a copy that preceded the hand-over, `join` ended with "convicted".

**Cause.** An ancestor records a successor's probation as a ban. The client took that for its standing, and ignored the hand-over of a run that had convicted it.

**Fix.** It follows a complete run's hand-over whatever the verdict there. A successor that has not inherited the key refuses its claim, and `join` then reports the conviction as before.
The ancestor's rule stays, because stored ledgers replay by it.

**Cost.** A banned key that starts after a hand-over waits for the successor before it ends.

**Test.** `test_key_that_a_complete_run_has_convicted_learns_its_hand_over` in `tests/client/test_refused_keys.py`.
