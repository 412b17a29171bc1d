# The archive lost two missed fakes

The README listed this. A [parity](archived-round-parities.md) restores one update. A round could never be replayed if the archive lost two missed
fakes, one in a round without a parity, or the sum of a pruned round with two readers of removed data.

On real processes, with 30 hosts, three missed fakes in round 1 and an emptied bucket, `export` failed with exit status 5.

**Cause.** The archive held the only copy of bytes that nothing recomputes.

**Fix.** Before a member deletes an archived round, it writes `ROUND.backup`: the sum, or the updates where those are smaller or
replay must subtract some from an abandoned commit. It reads the file back and compares it with the aggregate digest. Replacements copy the backups before they count
as complete. A scrubber rebuilds missing ones from a peer or the archive, which covers the rounds of release 0.2.0 and a group that lost its disks.

| Question | Options | Choice |
|---|---|---|
| The disk fills | Stop the run, or delete the oldest backups | Delete. A disk that was sized for release 0.2.0 would stop its run for good after the upgrade. Damaged rounds are exempt, and so were [those with an advisory](blocked-evictions.md) |
| Updates from a backup | Before or after re-execution | After. Only a sum verifies a backup, whereas re-execution checks each header and convicts the executor |
| Only the sum is left | Prune the round, or serve the sum beside the damaged round | Serve it. `export` now accepts sums for a round that was not fully audited; replay re-executes every slot of such a round anyway |

The first version pruned by accident: a peer took the served sum for that of a pruned round, adopted it, and deleted the archive's remaining blocks. That also cleared
the problem in status, but a store that fails old reads for 20 s would have cost the fakes' bytes for good. A member now checks the peer's index first.

**Cost.** Per round and member, the smaller of the updates and their sum. In the run above, that was 0.8 MB against 12 MB of updates. For 600 updates of 20 MB and 1.2 billion
parameters it is at most 4.8 GB against 12 GB (calculated). `plan` states it, and `keep_backups = false` turns it off. Disks that are smaller stay nearly full.
Each member adds a round once more before it deletes it, and holds one more sum in memory meanwhile. After an upgrade, the members download the archived rounds to add them, at the scrubber's rate.

**Still lost.** The same updates, if every member's disk was too short for the round's backup. Arbitrary fakes cannot be stored in less space.
A later attempt removed the eviction. The expected failure in `test_known_issues.py` then passed, but real processes with short disks and a healthy archive opened no round in 120 s,
against ten rounds in 11 s. That stop needs no fault, whereas the loss needs short disks, two missed fakes and a loss in the archive, so the attempt was undone.

**Tests.** `tests/aggregator/test_backups.py`. `test_parities.py` now runs without backups, which would hide a broken parity.
