# A version 1 run never rechecked final work whose pass was void

**Found by** a review of the documents' admitted limits, by a model that had not written the code. Reproduced in the simulator.

**Symptom.** A host's fakes became final on a colluder's passes. After both keys were convicted, the certificate only counted that work as not re-executed, and no advisory followed.

**Cause.** The leader logs rechecks, and version 1 has no such entry and takes no revision.

**Fix.** After each conviction, the referee asks a replica for the rounds with void passes, and re-executes that work below every other case. A mismatch becomes a suspected fake, like one that a repair finds, and gets an ordinary verdict.
The referee stores what it has reproduced, so that a restart repeats at most one round.

Reading every final round's headers instead would have needed no new request, but its cost would grow with the run's age at each conviction. The replicas already index these slots.

**Cost.** One execution per void pass on each referee. Correct work is not logged, so certificates still count it as not re-executed, and `hand-over` does not wait for the search.

**Test.** `tests/referee/test_voided_work.py`.
