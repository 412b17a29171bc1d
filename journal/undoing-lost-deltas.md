# Hosts waited for good for a lost abandoned delta

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced in the simulator.
A group lost every disk at a rollback, and the hosts held only the last abandoned weights. No further round committed.

**Cause.** A group derives a lost delta, or declares it irreproducible, only up to the round after its latest. Hosts undo the newest
deltas first, five at a time, and waited for ones that the group could reach only after those hosts had contributed.

**Wrong guess.** A rollback of three rounds does not show it: its one batch includes a delta that the group can judge. The test
therefore uses batches of one. In a real run it takes a rollback of more than five rounds, and a delta codec small enough to undo that many.

**Fix.** While further batches remain to be undone, 20 s of failures count as `not_found`, and the client downloads the weights.
The group cannot answer `not_found` itself, because it may yet derive the delta.

**Cost.** An outage of 20 s during such an undo costs one download of the weights.

**Test.** `tests/client/test_lost_abandoned_deltas.py`.
