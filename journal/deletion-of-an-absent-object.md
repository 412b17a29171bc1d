# One outage ended the archiving of states on some stores

**Found by** an independent test against the behaviour of other providers, by a model that had not written the code.

**Symptom.** At a store that answers the deletion of an absent key with 404, an outage interrupted the deletion of an old state. No member copied a state again.

**Cause.** `S3Archive.delete_object` treated `NoSuchKey` as a failure, so each retry failed at the object that was already deleted. `StateCopier` retried that before any further copy.

**Fix.** `NoSuchKey` and `NoSuchVersion` complete a deletion, for every caller. A deletion that keeps failing for another reason is retried only until the next window's state is due.

**Cost.** A state whose deletion fails for more than eight windows stays in the bucket.

**Tests.** `tests/aggregator/test_s3_archive.py`, and the refused deletion in `tests/aggregator/test_recovery_archive.py`.
