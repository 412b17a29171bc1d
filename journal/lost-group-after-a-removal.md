# A group without an archive could not rebuild a round that read removed data

**Found by** the project's own tests, and admitted as a known issue. A group that has lost every disk gets its rounds by re-execution, which needs the data that `data remove` had erased. The run stopped for good, and the command only printed a note.

**Cause.** The removal destroyed the last way to compute those updates, and their only copies were on one group's disks.

| Option | Verdict |
|---|---|
| Refuse without an archive | It blocks takedowns in the default run |
| Require a `backup` | `restore` then continues in a successor, but the round never replays |
| Keep the updates on the replicas or the referees | Updates of 20 MB can fill the disks of the log, and those nodes usually share the group's machines |
| Save each affected round's sum | 4.8 GB per round with 1.2 billion parameters, after a download of all 600 updates |
| **Save only the updates that read the data** | Chosen: 20 MB each at that size. The others are re-executed as before |

**Fix.** Without an archive, `data remove` first downloads those updates to `removed-updates/` in the run directory, verifies them against their signed digests, and signs nothing if that fails. For a round that retention has pruned, it saves the sums.
After a loss, the problem `final_round_incomplete` says to copy that directory to one member. The member verifies the files, and the others copy from it. Repeating `data remove` saves the updates of an earlier removal.

**Cost.** The download, and that space on the owner's computer. `--skip-updates` gives the copy up. Struck updates are not saved: as before, a round that rests on a lost fake needs an old disk.

**Tests.** `tests/aggregator/test_saved_updates.py` loses all disks with and without retention. With damaged files the group stays stopped, as it did without any, and with intact ones it reaches the head.
It replaces the expected failure, which lost every disk and gave the group no file. `tests/owner/test_backup.py` runs the command.

**Struck updates.** An independent test of this fix, by a model that had not written it, added a conviction. The group was rebuilt, but every export failed: replay needs a convicted key's correct updates on which
a final update's base rests, and those were not saved. `data remove` now saves them too, and a member that lacks one reads it there. The test is `test_a_lost_group_serves_a_struck_update_on_which_final_work_rests`.
