# Adding and removing replicas, with old disks

## Problem

A run's replicas are fixed. Changing them one at a time is standard Raft, but this log also survives replicas that return on old disks, and has a
[cold quorum](own-replicated-log.md) of all unsuspended replicas. An old disk holds an old list of members. This entry records a design; nothing of it is built.

## Model

`python experiments/membership_model.py RULE FIRST_SEED SEED_COUNT` runs 6,000 random steps per seed on three to five members, with lost and duplicated
messages, partitions, suspensions, and restarts on any earlier disk image. Removed replicas keep running. A minority of the members may have lost its state.

| Rule, each adding to the one before | Seeds | Committed changes | Two histories | No commit after healing |
|---|---|---|---|---|
| `raft`: a change applies once it is appended; one at a time, after a commit in the leader's term | 3,000 | 13,520 | 17 | 0 |
| `staged`: add as suspended, and remove only after a confirmed suspension | 15,000 | 29,984 | 18 | 0 |
| `floor`: see below | 15,000 | 28,491 | 0 | 0 |

The seven failures that were traced have one cause: **a former configuration forms a cold quorum again.** In seed 135 of `staged`, three replicas grow
to five. Two then return on disks from when there were three and the third was suspended. That is within the budget of five, and they are a whole cold
quorum of their own log. Under `raft`, a removed replica also joined one member with an old disk. Revoking a removed replica's key does not help in
the first case, where nobody was removed. Staging does not address the cause either; it only halves the number of changes in a run.

## Design

1. Changes are numbered. A new replica enters as a confirmed suspension, so it is a learner until its `REJOIN`. A replica leaves only from that state. Either way the
   unsuspended replicas must remain a majority of the new count.
2. Once a change is committed, each replica stores its number, the **floor**, outside its data directory. It ignores every message from a log with fewer changes, and does not campaign on such a log.
3. A change is **complete** when a majority of the *previous* members has stored its number. Every quorum of the previous configuration, normal or cold, is such a majority, so none can form again.
4. Until then no other change begins, and the smaller of the two fault budgets holds. Status must say so.

A floor needs only a majority, so a dead machine blocks no change.

## What the model leaves out

- The floor must survive the loss of the machine. The owner's copy of each node directory therefore needs it before the change counts as complete, and a snapshot of
  a whole machine from before a change counts as a lost floor.
- `declare-lost`, holds, pre-votes, snapshots, and the keys of certificates, whose majority changes with the members.
- It is a random search, with about one failure per 1,700 changes under `staged`. Rule 3 is the argument.
