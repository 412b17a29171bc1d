# A restart truncated a segment that had been repaired

**Found** by an independent test of storage, by a model that had not written the code. One bit flipped in a record header of an open round's
file, on each member in turn, and each healed before the next. After a restart all three dropped the whole round,
and its abandoned delta was gone for good.

**Cause.** Repair appended new copies and left the header. Recovery cannot find the records after a damaged header,
so it truncated there, also what was acknowledged after the repair.

**Fix.** Any damage marks the round as suspect, and the scrubber also walks the headers of records that nothing reads.
Under the round's lock, the member checks the chain of headers. If that is broken, it copies the indexed records to a new
file and renames it. A suspect round counts as incomplete. Scanning past the damage was rejected: hosts control the
payloads, and could imitate records.

Two traps. A read or a result file can hold offsets from before the rewrite, so a failed read looks again, and the
rename at finality compares the offsets. And the copy is synced every MiB, because recovery drops a damaged last batch,
which would otherwise be the whole file.

**The same mistake** was in `headers.segment`, where a damaged header hid all later evidence. That file is scanned past
damage, because every header's signature is verified again before it becomes a proof.

**Tests.** `tests/aggregator/test_segment_repair.py`. **Cost.** One copy of the round per damaged header, and the space for it.
