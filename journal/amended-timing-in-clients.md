# Clients ignored `amend timing`

**Found** by reading, after an independent test of orders had shown the same mistake in the leader.

**Cause.** Hedge delays, backoff, the time for which a node is avoided, resends and the polls of a dispute
were derived from the manifest. After a change from 90 s to 2 s rounds, a host would wait 1.8 s for a
silent node. Duties did not carry the move timeout at all.

**Fix.** Duties carry `move_timeout_ms`, and each poll updates all of these. If a restore loses the
amendment, they return to the manifest's values.

**Test.** `test_participant_follows_amended_timing` in `tests/client/test_departures.py`.
