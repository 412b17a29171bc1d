# Adding and removing replicas, with old disks

## Problem

A run's replicas were fixed. Changing them one at a time is standard Raft, but this log also survives replicas that return on old disks, and has a
[cold quorum](own-replicated-log.md) of all unsuspended replicas. An old disk holds an old list of members.

## Model

`python experiments/membership_model.py RULE FIRST_SEED SEED_COUNT` runs 6,000 random steps per seed on three to five members (two to six in the last three rows), with lost and duplicated
messages, partitions, suspensions, and restarts on any earlier disk image. Removed replicas keep running. A minority of the members may have lost its state.

| Rule | Seeds | Committed changes | Two histories | No commit after healing |
|---|---|---|---|---|
| `raft`: a change applies once it is appended; one at a time, after a commit in the leader's term | 3,000 | 13,520 | 17 | 0 |
| `staged`: add as suspended, and remove only after a confirmed suspension | 15,000 | 29,984 | 18 | 0 |
| `floor`: each replica stores the number of committed changes outside its data directory | 15,000 | 28,491 | 0 | 0 |
| `direct`: floors without staging, with declared losses and replaced machines. The product does this | 30,000 | 114,786 | 0 | 0 |
| `withdrawn`: `direct`, but a removal that did not commit may be forgotten | 15,000 | 57,085 | 1 | 0 |
| `stale`: `withdrawn`, but a replaced machine gets no floor from the owner's copy | 15,000 | 56,480 | 41 | 0 |

The seven failures that were traced have one cause: **a former configuration forms a cold quorum again.** In seed 135 of `staged`, three replicas grow
to five. Two then return on disks from when there were three and the third was suspended. That is within the budget of five, and they are a whole cold
quorum of their own log. Under `raft`, a removed replica also joined one member with an old disk. Revoking a removed replica's key does not help in
the first case, where nobody was removed. Staging does not address the cause either; it only halves the number of changes in a run.

The last row was measured before removals were made binding; the program's `stale` now varies `direct`.

## Design

1. The owner's order names all voters and their keys. The ledger applies it, and the leader then moves the log's voters toward it, one at a time.
2. Once a change is committed, each replica stores its number, the **floor**, in its node directory. It ignores requests from a log with fewer changes, and does not campaign on such a log.
3. A change is **complete** when a majority of the new voters has stored its number. That majority meets every majority of the previous voters, so no quorum of those, normal or cold, can form again.
4. Until then no other change begins, and the smaller of the two fault budgets holds. The owner's command writes the floor into its copies of the node directories before it returns.
5. A removal cannot be withdrawn, because the ledger gives no former voter a vote again.

## Options that were rejected

| Option | Why not |
|---|---|
| Staging: add as suspended, remove only when suspended | It does not prevent the failures, and floors do without it. A suspended newcomer counts in the majority but cannot help, so three replicas with one dead could not grow, and neither could a single one |
| Completion by a majority of the *previous* voters, as first designed | From four to three it needs all three that remain. Two suffice, because every quorum of four has three |
| One entry that is both the order and the change | The ledger can reject an order that the log has already acted on |
| Orders that only say "add 3" or "remove 0" | A certificate lists the orders that its keys rest on. By listing only removals, one replica could have certified alone |
| Automatic promotion | The certificates' keys would then change without the owner's signature |

## What the tests found

- **A wrong guess: that a removal needs no more care than an addition.** Seed 6009 of `withdrawn`: a leader appends "remove 3" of {0, 1, 3} and is cut off. The others commit without it. 1 returns on an old disk, and forms the cold
  quorum {0, 1} of a removal that never happened. It is the one-phase suspension again. Rule 5 keeps the smaller budget in force until the removal has happened.
- **Clients hung** in most of the 17 failures among the first 40 simulator seeds. A call that retries forever kept the replica names of its start. It now also tries names that have been learned since, and a client whose replicas
  are all gone asks an aggregator for the owner's orders. The two fixes were made together.
- **Hosts stalled for up to five minutes** in one of 200 further seeds. They asked for the replicas only after a failed request, and a paused replica fails none that a round does not cancel first. Duties now name the latest order about servers.
- **A watcher never learned the new replicas,** which the independent check found on real processes. The simulator's witness had been handed the present names. It now reconnects at each order about servers, and asks the aggregators if its replicas are gone.
- **A restored ledger ignored its witnesses,** whose certificates had the keys of later voters. It now accepts a certificate whose orders extend its own.
- **A promotion beside a dead, unsuspended replica** changed the certificates' majority at once, while the log had to wait 30 s for the suspension. Such an order is now refused until then.

The real core had no unsafe or stalled run in 800 seeds with two, three and five first voters. After these fixes, 120 new simulator seeds with the history checker passed.

Two hazards came from reading the code:

- Raft lets a server with its own uncommitted removal campaign, because it may have the longest log. Here the leader sends it that entry only after the commit, so a learner never campaigns.
- A replica that starts from a snapshot copies old entries in the background. Three quick replacements could have lost them, so an order waits until a majority of the new voters has all.

## Limits

- The model has no holds, pre-votes or snapshots. `tests/consensus/test_voter_changes_randomized.py` runs the real core with pre-votes, and the simulator whole nodes. All are random searches; rule 3 is the argument.
- A snapshot of a whole machine from before a change has no floor. If a majority of former voters returns that way, only the aggregators' anchors and the volunteers' certificates stop it.
- A removed replica still knows the beacon chain. Replacing that needs a new secret on every replica, which no public order can carry.
