# One failing machine stopped the run

Found by independent tests of consensus and of recovery, by models that had not written the code. No data was lost.
None of these fixes changes `compute_quorum_value`, so the safety of old and empty disks is as before.

| How it showed | Cause | Fix |
|---|---|---|
| A suspended replica with a full disk blocked a cold start of four healthy ones, for good | Its `Rejoin` was appended at its first reply, and returns it to the cold quorum even before it commits | A suspended replica is admitted once a normal quorum exists and it has synced what was committed at its return. That includes a suspended leader |
| A replica whose writes hung was never suspended, and one restart then stopped the run | Only a write that returned an error counted as failed | A write counts as failed after a sixth of `suspend_timeout_ms`, until it ends |
| A leader lost two connections, suspended both followers, and died. The four others elected nobody | The leader judged by its own connections | Consensus messages go through a third replica while the direct connection fails |
| After the documented change of a machine's name, three running replicas elected nobody | The longest log still had the old address, so it got no cold quorum and denied its vote to the others | The same |

Status also hid `suspended` behind `not_ready`.

## Options

- Suspending only a replica that the others cannot reach either was the first plan. Followers exchange no messages, so it
  needs new ones anyway. It also leaves a member that the leader cannot update, so the next restart of another follower
  stops the run. Relaying solves both, and the core does not change: it already tolerates delayed and
  duplicated messages.
- Keeping a suspended replica from campaigning would be simpler than delaying its own `Rejoin`. But if only its log has
  the uncommitted `ConfirmSuspend`, the others need its vote, and it denies that to their shorter logs.

State checks, certificates and forwarded requests are not relayed. A replica therefore relays its requests only while it
reaches a majority itself, and a follower that cannot reach its leader directly serves no client.

A test of these changes by another model found two more hangs. A leader that could open connections but accept none led for
good, because replies use its own connections. And a relaying leader counted a suspended replica toward its direct majority,
so no state check was confirmed. Followers now probe their leader and report the result, and a leader yields after 3 s without
a majority of unsuspended replicas that is connected in both directions.

It also found that a follower whose every fsync takes a few seconds blocked all cold quorums: the candidate had begun another
term before the vote was durable. A replica now grants no pre-vote while it writes a vote, and a candidate keeps counting the
votes of its term during a later pre-vote.

## Cost

Each follower probes its leader twice a second. While a peer does not answer, a replica probes it about once a second, directly and through each other peer. A hanging
disk is suspended after 35 s instead of 30 s.

## What has no fix

Three replicas still wait if one is absent, not yet suspended, and another restarts. Let A and B commit an entry that C
lacks. A fails, and B restarts. If B's disk is an old copy, B and C together lack the entry. Nothing on B tells that disk
from its current one, since a snapshot of a machine restores every file. So a rule that lets B and C continue loses a
committed entry with one old disk, which the fault model allows. Waiting is the only safe choice. For the same reason, the
votes of suspended replicas do not count when a long partition moves from one minority to another.

`test_restart_beside_a_dead_replica_looks_the_same_as_a_lost_commit` runs both cases. B and C have equal disks and exchange equal
messages in them. A lease would tell them apart if C leads, but a suspended virtual machine cannot measure its pause, and no
promise depends on a clock.

Seed 36004264 ended in this wait on 1561ae4. The leader's writes hung at 1.7 s, the next leader came only at 6.4 s in term 5, and the two others restarted at 12.7 s,
before its 8 s until a suspension had passed. Why the elections of terms 2 to 4 failed was not traced.

A replica with a broken disk attempts no write while the ledger is idle, so it is suspended only once entries arrive.

A suspension that a broken disk kept from committing has [its own entry](uncommitted-suspension.md).

## Tests

`tests/consensus/test_failing_machines.py`, and the simulator's feature `failing_replica`.

Seed 36013017 also stalled, on 75426d3, with a replica whose reads hung. Its cause was a [tie of two pre-votes](pre-vote-ties.md).
