# A failed mount at the first upgraded start began a second ledger

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced on real processes with a run of 0.2.0.

| Empty data directories | Result |
|---|---|
| The replicas' | The aggregators refused the new ledger, and `pause` failed |
| Every node's | The new ledger confirmed `pause`, which the genuine one lacks |

In the simulator, two emptied replicas also elected a lagging third one.

**Cause.** A replica took a missing `origin.*` for proof of a first start. Earlier releases never wrote that file.

**Wrong guess.** This was first left open, because such nodes look like those of a run that was created but never started,
"which must start". They do look alike, but the unstarted run can wait for one command, and a confirmed order cannot be taken back.

**Fix.** `init` writes `origin-tracked` into each replica's node directory. An active replica adds it after its `origin.*`. Without that file,
a replica with an empty log counts as having lost it, exactly as with `origin.*`. The quorum rule is unchanged, so a minority of such
replicas still rejoins unaided.

**Rejected.** A default data directory that does not exist at all could count as a first start, since a failed mount leaves its
mount point. But a forgotten `--data-directory` looks the same.

**Cost.** With node directories that an earlier `init` wrote, two cases need `touch origin-tracked`: a run that has never started, and the
replacement of a majority of the replicas at once. `status` names that step.

**Tests.** `test_failed_mount_at_the_first_upgraded_start_begins_no_second_ledger` and the three after it in `tests/replica/test_failed_mounts.py`.
The simulator's node directories now hold `origin-tracked`, as those of `init` do. On real processes, `pause` now fails, and with the
directories back the run continues and replays.
