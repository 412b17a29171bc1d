# A hand-over refused the applications that waited with an expired link

**Found by** an independent test of the volunteer's client, by a model that had not written the code. `join` ended with "link expired", and nobody could approve the key.
A restore, or a restart of the replicas one after another, did the same.

**Cause.** The only evidence that a key had applied in time was a queue in one replica's memory.

**Fix.** Each reply carries a receipt: the replica's signature on the invite id, with at most two of the owner's orders that name its key. The applicant verifies and stores the first one,
with that run's manifest. A replica that refuses the application gets both, and queues it if the manifest has its own owner. The link, the quota and revocations are checked as before.

| Rejected | Why |
|---|---|
| `hand-over` copies the queue's ids | A restore and a restart have no queue to copy |
| The receipt in every application | The manifest would raise the limit of 4 KiB for all renewals. A separate endpoint shares their rate limit |
| Only the present keys' receipts | `amend keys` restarts every replica, so that is when applicants need the old ones |

**Cost.** One signature per renewal, at most 400 per second. The thief of a replica's key can add applications after an expiry, which still need the owner's approval.
An applicant of release 0.4.0 has no receipt.

**Tests.** `tests/replica/test_application_receipts.py` and `tests/client/test_applicant_recovery.py`.
