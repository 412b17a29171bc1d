# Backups that could not be evicted stopped the run

**Found** by reading, in an independent test of the [backups](archived-round-backups.md) by a model that had not written the code. The runs below used real
processes, 32 archived rounds, and disks that other files had filled. Each had 120 s for ten more rounds.

| Trigger | Before | Cause | After |
|---|---|---|---|
| The archive answers `SlowDown` for one block of round 1 | No round, no eviction | Each pass began at the oldest backup, and ended at its first error. A file that cannot be deleted did the same | 23 s |
| A convicted host has a fake in every round | No round, no eviction | Rounds with an advisory were exempt for good | 11 s |
| A round awaits repair during a pass (simulated nodes) | Its backup stayed until a restart | The pass moved on to the next directory of 1,000 rounds, and never returned | Evicted |
| Another read finds a loss during the verification (simulated nodes) | The backup was deleted | The round's state was checked only before the download | Kept |

**Fix.** A round that fails goes to the end of the order, behind the rounds with an advisory, which now come after all others. Only a directory without any backup is skipped.

An outage also makes rounds fail, and would put those with an advisory first. The first version therefore deferred each of them once. It starved them, because the
archive's backoff erased the mark, and it would have downloaded all of them before deleting one. Now the first successful verification resets all failures. That happens
again only a minute after the next eviction, so lasting failures cannot starve it.

**Cost.** On a disk that is smaller than `plan` states, the backup of a proved fake can be deleted, after the archive's copy has been verified. The exemption stopped such a run without any fault, and protected
no fake that was proved after the eviction.

**A slow archive only delays.** With 3 s per block request, ten rounds took 95 s instead of 11 s. The download is what [finds a damaged block](eviction-of-a-damaged-round.md), so it stays.

**Tests.** `tests/aggregator/test_backup_eviction.py`. All failed before, except the one that requires the order after an outage.

## The tests of `export` and `plan`

Nobody had seen these fail, so each change was reverted.

| Mutation | Result |
|---|---|
| `export` refuses the sums of a round that was not fully audited, or accepts such a round without them | Both fail `test_a_round_that_was_not_fully_audited_is_exported_only_with_its_sums` |
| The forecast has no backups, or the larger of updates and sum | Both fail `test_backups_grow_by_the_smaller_of_the_updates_and_their_sum` |
| `plan` prints no row for backups, or ignores `keep_backups` | Nothing failed. `test_plan_states_the_growth_of_backups_only_if_they_are_kept` is new, and fails for both |
