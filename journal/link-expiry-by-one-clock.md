# One replica's clock decided whether a link had expired

**Found by** an independent test of the servers, by a model that had not written the code. It set one replica's wall clock a day back, and `join` enrolled a new key through an expired link.

**Cause.** The receiving replica compared the expiry with its own clock, for enrollments and for applications.

**Fix.** A majority of the voters' clocks must give the same answer. Otherwise the reply is `unavailable`. A replica asks its peers when it needs their time, and uses each reading for one second.
Enrolled keys and waiting applicants need no clock.

| Option | Why not |
|---|---|
| Log the expiry | It needs a new ledger rule, and an entry for links that nobody uses |
| Also check on the leader | The leader can be the receiving replica |
| Readings on the liveness reports | Those flow only to the leader |

**Cost.** While new keys arrive, one call per peer and second, and one round trip for the requests that find no reading.

**Test.** `test_one_replica_with_a_wrong_clock_decides_no_expiry` in `tests/replica/test_applications.py`.
