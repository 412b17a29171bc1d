# A read outage at the start dropped intact anchors

**Found** by an independent test of the servers, by a model that had not written the code. The replicas started on a backup by mistake,
while reads of the aggregators' volume failed for 6 s. The old ledger confirmed `resume` and finalized rounds, and a confirmed `revoke` was gone.

**Cause.** A follower took every error in reading `ledger.anchor` for the loss of that file. A replica did the same with `log/anchor`.

**Fix.** A follower drops only a damaged anchor, and otherwise tries again. An aggregator's disk probe tells damage from an outage. A replica
that has a log and no anchor reads the anchor again once its log has opened.

A referee had no such probe, so it still dropped its anchor, and also the fakes that its repairs had found. It now has the probe, and waits for
both files (`test_fake_that_a_repair_has_found_convicts_despite_a_fault` in `tests/referee/test_repaired_updates.py`).

**Cost.** A follower whose anchor cannot be opened waits, and logs the cause.

**Tests.** `test_disk_outage_at_the_aggregators_start_admits_no_restored_ledger` and the next one in `tests/replica/test_failed_mounts.py`.
