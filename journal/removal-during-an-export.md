# A removal during an export ends it with status 1

**Found by** an independent test of the clients, by a model that had not written the code, on real processes.

**Symptom.** `data remove` ran after `export` had fetched its certificate, and before it had the dataset. The export ended as not valid. A repetition succeeded.

**Cause.** The export knows the removals as of its initial certificate.

**Open for lack of time**, with no attempt and no test.
