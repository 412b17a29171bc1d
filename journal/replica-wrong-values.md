# One wrong value in a replica or a follower

## Problem

An independent check flipped one bit in one process. In a reported header it convicted an honest host.
In the leader's commit it was certified against all five aggregators, and nothing committed again. In a
replica's state nobody noticed it, and snapshots and repair spread it.

## Decisions

| Question | Chosen | Alternative, not built |
|---|---|---|
| A wrong entry | The leader decodes and checks it before logging it | A trailing check and an entry that voids it. Released ledgers cannot gain an entry, and a logged bad signature fails replay for good |
| Who verifies signatures | One replica, against the signer's key, with checksums from there to every disk | Every follower before it acknowledges: the same work on five nodes, in series with each commit |
| After a wrong plan | The leader yields | Repairing the planner in place. A new term already rebuilds it from the log and from fresh reports |
| Where states are compared | At empty entries, which the leader times | At every Nth index or each finalization. A wrong value that stops the run never reaches either, and both can fall between a seal and its commit |
| A diverged replica | It replaces its process and starts from its confirmed snapshot | Swapping the state in place. A dozen parts hold values derived from it, and each later part would need a reset hook |
| Wrong records of final rounds | A hash chain over them is part of the compared digest | Comparing copies at repair. A value that leaves the state at a finalization would otherwise escape the next check |
| Versions of the state | A digest of its fields' names and types | A number to raise. A forgotten one decodes an old snapshot with defaults, and replicas diverge |
| Replicas that all lost their data | Followers keep an index and the nonce of the latest `Rejoin` before it | The chain digest at that index, which no replica stores. A log forks only through restarts, so the nonce identifies it as well |

## Cost

`python -m benchmarks.round_overhead --hosts 600 --rounds 30`, alternating on a 32-core virtual machine
whose host was busy, before and after the commit that added the checks:

| | Before | After |
|---|---|---|
| Median round, s | 0.457, 0.421, 0.583, 0.622 | 0.398, 0.670, 0.547, 0.630 |
| Seconds that the run's CPUs waited for the host | 27, 21, 80, 94 | 11, 109, 65, 82 |
| Seal to commit, ms | 15, 20, 16, 19 | 25, 36, 24, 24 |
| CPU of three replicas per round, s | 0.51, 0.49, 0.56, 0.59 | 0.53, 0.72, 0.63, 0.68 |

The round time follows the host's interference, and shows no cost beyond that noise. The replicas use
about 0.1 s more per round, of which the 600 signatures should be a third. The last batch's signatures
and the check of the commit are on the critical path. Hashing a state of 0.8 MB took 7 to 14 ms on a
loaded machine, at most once in 2 s.

Those runs differ by 7 ms from seal to commit, but noise is as large. Timing each call of a check in the nodes, in
23 rounds of 600 hosts on 12 cores of a busy machine, gave these ms of CPU per round:

| | Leader: median, worst | Another replica | An aggregator |
|---|---|---|---|
| From the last but one `Accept` to the seal | 3.1, 27.5 | 0.5 | 0.1 |
| From the seal to the commit | 1.3, 7.1 | 0.6 | 0.15 |

The median round took 540 ms. The leader's part stays on the critical path, because a logged entry cannot be voided.

## What the first version missed

| Found by | Fault | Fix |
|---|---|---|
| The simulator | A verdict or pass that changed in the leader after its request's checksum was verified was logged | The entry's bytes are compared with the verified command |
| The simulator | A flipped `replica_index` in the core's own incarnation raised an error that the run did not survive | The incarnation and the term are compared with a hash at every read |
| The simulator | With two voters, a tie restarted the healthy replica too | Each applies its log again, and only the one with another result restarts |
| Real processes | Empty replicas answered "not enrolled", and the volunteers left | A poll waits for its `min_log_index` first |
| Real processes | The cause of a restart was still in the log queue at `exec` | The log is flushed |
| A test for a mutant | A restarted follower could call a replica before it had read its anchor | It calls none until then |

## The seeds that the fourth check left open

| Seeds | Cause | Fix |
|---|---|---|
| 2270008 | The replica had found its wrong value and was exiting. A fetch of deltas failed in the same iteration as its cancellation, and Python 3.11's `TaskGroup` then raises the error and drops the cancellation. The loop that handles that error kept running, so the process neither served nor ended. SIGTERM could hang a node alike | `TaskScope` has its own implementation, in which a cancellation takes precedence. Python 3.13's rule, to raise the error and cancel again, was not copied: in 3.11, an enclosing timeout cannot withdraw that second request |
| 3070773 | A final round was stored under the number in its commit. A wrong number replaced the record of round 1, which no restart derives again | The history counts rounds apart from the state |
| 3280415 | A flag in the leader's state made every reveal look ineffective. It revealed a value every 2 ms until the next state check | After three reveals without a seal or finalization, the leader requests a state check. Yielding instead would cost an election whenever a version 1 run needs that many |
| 3350692 | An audit of the auditor's choice had no retry, although the failure discards the damaged cache | It loads its inputs once more |
| 3030000, 3030083, 3290138, 3300031 | The leader applied an `OpenRound` that every other replica rejected, and assigned it. The recorder omitted that reply, but the history checker judged the upload that followed from it | A false report. The recorder omits exactly those uploads |
| Rare exhaustion of memory | A high bit in `final_round` or `contribution_count` sized a set in an aggregator | Each is compared with another field first |

The simulator had accepted `MemoryError` as an exit on a wrong value, and now fails the seed. Random seeds rarely
put a high bit in such a field. A search that set bit 30 or 40 once or more in each of 215 counts, round numbers
and ids found those two. Reading every `range` over a field of the state added a deck's `card_count`, an audit's
`replacement_count`, and the placeholders before a stored final round.

A watchdog that restarts a node whose event loop stops turning was not built. A kernel that compiles at its first
use can occupy the loop as long, and the restart would repeat that for good.

## Five attempts at 10,000 clean seeds

All had the history checker. Each fixed fault has a deterministic test.

| Commit | Seeds that ended | Failure | Cause | Fix |
|---|---|---|---|---|
| 494d0b6 | 4,500 | 7201611, `wrong_message`: a replica exhausted its memory | The leader's view lists the online participants as ranges, and had no checksum because it decides nothing | The ranges have one |
| 1fa11e7 | 4,000 and two unfinished batches | 8201525, `wrong_message`: finality stalled | Not the wrong value. The only auditor had lapsed, and its operator ran every host of the last round, from which alone probes were taken | A probe can also be an audit that waits for an auditor |
| | | 8002434, `wrong_cache`: an aggregator never started again | It had stored a header with round 0 under a valid checksum, and the record did not decode | Such a record counts as damaged |
| 01360a7 | 10,000 | 9002864, `wrong_cache`: finality stalled | A replica sent the only auditor a wrong header. The auditor repeated its refused challenge after the duties had corrected it | Another header restarts the audit |
| a10c4bb | 8,500 | 11001775, `wrong_cache`: an aggregator exhausted its memory | It had stored a final round with a wrong count, which sized a list in the scrubber before the comparison with the ledger | The scrubber skips the batches of an implausible count |
| | | 11000256 and 11003579, `wrong_cache`: a reply had a wrong position | A false report. A healthy replica only forwarded the faulty leader's reply to an aggregator, which does not read the position | The monitor attributes the reply to its author. Stamping it again was rejected, because a new checksum would vouch for its other fields |
| 5033587 | 10,000 | 12003034, `wrong_cache`: a secret was revealed early | The leader proposed a `Finalize` that the ledger rejected, apparently applied it alone, and then revealed the next round's secret | **Open.** Hosts learn that round's draws while it is not the oldest. A reveal would have to wait until other replicas have confirmed the state after the finalization |

None changed a certificate or convicted anybody. The last attempt had seeds 12,000,000 to 12,004,999 of `wrong_cache`,
12,100,000 to 12,100,999 of `wrong_command` and 12,200,000 to 12,203,999 of `wrong_message`. An attempt takes about
7 CPU-hours.

Two relatives were seen by reading, and no seed has shown them. A host keeps its first assignment of a slot, so
wrong digests in it cost that slot. An aggregator forwards its unsettled headers in batches, so one that its peers
cannot decode could hold back the others until it restarts.

## The reproductions of release 0.1.0

The scripts that had shown that release's faults ran again on commit d9d5d8e or a little later, with renamed
imports and the old defaults spelled out. All showed the right behaviour. On real processes they cover six flipped
bits in aggregators and replicas, damage to an old entry on every replica in turn, empty replicas, a hung disk, slow
DNS, a replacement on a slow link, stale and forked mirrors, and three mistakes of a plug-in. The default decoder's
loss fell to 1.546 in 4,500 rounds. One script first passed for the wrong reason: its forged files no longer decoded.
