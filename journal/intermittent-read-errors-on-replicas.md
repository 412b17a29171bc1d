# Intermittent read errors erased committed entries on every replica

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** For a few seconds, 40% of the reads of all three replicas failed with `EIO`, as on a shared volume. No byte was damaged. Afterwards some committed entries were on no disk, and `export` failed.

**Cause.** A failed read starts a repair from a peer. That rewrites the whole segment, with a placeholder for each other record that it cannot read. Its one read of the new file
detects a complete outage, but passes by chance in a partial one. The records of final rounds had the same fault, and so had a start after 30 failed attempts.

**Fix.** The log and the final rounds are read through the aggregators' [probed disk](read-outages.md). An error counts as damage only if it repeats eight times while a probe file reads well.
Otherwise the repair or the start fails without a change, and is tried again.

Refusing every rewrite with an unreadable record was rejected: a real bad sector can hide more records than one copy from a peer replaces.

**Tests.** `tests/replica/test_read_errors.py`.

**Cost and limit.** Those of the probed disk: each failed read takes a synced write of 256 KiB.
