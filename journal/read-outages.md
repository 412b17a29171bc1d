# Aggregators erased intact updates after a passing read error

**Found** by an independent test of the core, by a model that had not written the code. Reads of the members' shared volume failed with `EIO` for 3 s. All three
rewrote a segment of 177 kB as an empty file. Its round held a missed fake, and could never be exported.

**Cause.** `EIO` always counted as a bad sector. The same mistake truncated segments at a start, and left an abandoned delta out of a result file.

**Fix.** Every file of an aggregator is read through one check. After an error it writes and syncs a probe that is large enough for direct I/O. The sector is bad only if
eight reads of the probe succeed, and a repeated read after each one fails. Otherwise the read raises an ordinary storage error, which is retried and drops no record.
A disk without space for the probe reads its `format` file instead.

The first version read the probe only with direct I/O, and the test still lost the round: its fault hit only buffered reads. The probe now uses both kinds.

| Alternative | Why not |
|---|---|
| Wait 30 s, as replicas do | A longer outage still loses the data, and the repair of every bad sector waits |
| Compare with an existing file | It may have a bad sector too, or be in the page cache |
| Keep the unreadable records at each rewrite | It covers only one of the places that drop data |

**Limit.** A fault that fails an old file on every member, while new files work, is indistinguishable from the loss of every copy.

**Cost.** Each failed read takes a synced write of 256 KiB and up to eight more attempts.

**Tests.** `tests/aggregator/test_read_outages.py`.
