# One bad object, or a rate limit, stopped the archive's repair

**Found** by an independent test of storage, by a model that had not written the code.

| Fault | What happened | Cause |
|---|---|---|
| SeaweedFS had the metadata of an object, but not its data | 503 for good, or no later round was archived | Every failure but `NoSuchKey` was an outage, and each loop stopped at its first failing round |
| 10 requests per second, 33 objects in a round | The local copies were never deleted | The last check began again at its first object after each failure |
| A lost block beside a missed fake | Honest updates were never restored | A batch of 8 MiB was lost as a whole |
| `retention_rounds` | The alert for lost objects fired | A block that a peer had pruned was counted |

**Fix.**

- The client retries a request up to five times. This serves every sequence of requests at once, including replay and compaction.
- If a read still fails, the client writes, reads and deletes a small probe. An object is lost if it fails at two times, 20 s
  apart, at which the probe works, with no success between. A member that still has its copy uploads it at once, which is harmless.
  The probe repeats its write, and a failed probe only postpones the verdict: after a power cut, SeaweedFS refused each write that it
  sent to a truncated volume, and the first version then started its 20 s again and again. Throttling never counts. Reading an absent key was rejected as the probe: SeaweedFS answers that without its volume servers.
- `RetrySchedule` delays each failing item by itself, and attempts it last. The archiver, the pruner, stored weights and
  proofs of equivocation use it. A request that is refused during the backoff does not count against its item.
- Compaction combines its sources per update.
- A missing block is counted only if the archive's index does not say that it was pruned.

**Limit.** A store that serves new objects but not old ones for over 20 s causes needless re-executions, and deletes nothing.
A review by a model that had not written the fix found that a lost group then never asked the archive again, so a round with a fake stopped the run
although its objects had returned. Each attempt now tries the archive's own index as its last source, without deleting anything.

**It showed again.** In one later run on a loaded machine, the power cut's script found 3, 1 and 3 rounds unarchived after 120 s, with no
problem in status. The first guess, rounds that a rollback still needed, was wrong. A trace of every request in twelve runs showed repair that
always ended, but took 45 to 96 s, for two reasons.

| Cause | Fix |
|---|---|
| Each inspection of an unreadable object took five attempts and 2.3 s of backoff, one object after another, and again at every poll. A round of 3,000 blocks would take two hours | For 20 s after one object has failed all five while the probe worked, a failed read goes to the probe at once |
| A member that had declared an object lost never looked at it again. After a peer had replaced it, the others replaced it too, 15 and 30 s later, and each write restarted every member's wait for durability | A damaged object is downloaded once per version, and counts again if it matches its digest |

A later failure, with every round unarchived, came from the test's machine. SeaweedFS names its sockets in `/tmp` by port, so servers in separate network
namespaces take each other's. Without any node, that made a store answer every read and write with `InternalError`. With a private `/tmp`, the script passed 24 of 24 runs.

Dropping the retries altogether was rejected: at 10% random errors, no pass over a large round would end without a false loss.

**Tests.** `tests/aggregator/test_archive_losses.py`, and `test_retention_counts_no_lost_object`.
**Cost.** At the start of an outage, a read waits for about 2 s before it fails.
