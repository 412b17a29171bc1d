# A restored ledger serves only reads

## Problem

The documented restore was to start all nodes on a `tar` copy. On c4fc33ff, a test on real processes then fetched a second checkpoint for a final
round, and found a convicted key active again, although two running volunteers had seen the first history. Whoever had the file of a lost order
could also submit it. [An earlier entry](restore-limits.md) argued that no fix exists, because restored nodes cannot know their lost history. That argument
assumed that they must continue under the same run id. They need not: every signature names the run id, so a successor voids all lost orders, headers
and beacon values at once. The old nodes only have to stop.

## Detecting a copy

| Option | Verdict |
|---|---|
| A marker that `backup` writes | It misses `cp`, `tar` and `rsync`, and the backup holds no node data anyway |
| The inode number | A file system can reuse it after a deletion, and some do not keep it across mounts |
| Birth time or inode generation | They survive `chown`, but Python has no portable access to either |
| **The change time of an empty file** | Chosen. No copy preserves it. `chown -R` is a false alarm, which costs one order |

A stamp that is written once would miss `rsync`, which skips unchanged files. The replica therefore makes a new one every 10 s while its log grows.

## Deciding

Consensus is safe while a minority has lost data, so the rule is its exact complement: copies and empty disks together are a majority, and one is a copy.

| Option | Verdict |
|---|---|
| Each replica keeps a flag file until the owner's order | Replacing the disks one by one would end the hold, unless the flag spreads. That races with every restart |
| A ledger command | Version 1 runs take no new rule, and the planner could act before it |
| **An entry of consensus itself** | Chosen. It is replicated, needs no ledger rule, and a copy's flag can end with its `Rejoin`, like that of a lost log |

Two first designs had holes, found by reasoning. Deciding at the election misses a paused leader that thaws beside two copies, so the leader decides at every reply.
And one copy's `Rejoin` could commit before the hold was durable, which cleared its flag; after a crash, the next leader would count only one copy.
Nothing commits before the hold now.

`ContinueInPlace` is a real order, and not a request to the leader, because its number also supersedes every earlier order file.

## Snapshots of whole machines

They keep change times, so only clients know. A volunteer presents its certificate. The replica does not compare it with its own state, which may lag or
hold a wrong value. It collects a ledger notice for that index, which a majority signs after a read barrier. The leader logs the hold only for two statements
of the current keys that contradict each other. Former keys count for nothing, because a leak is the reason to replace them.

If every volunteer fetched every certificate, 6,000 hosts in 5 s rounds would add 2,400 requests per second. One recent certificate in the fleet is enough,
so each waits one second per host on average: two requests per second in all.

## What remains

- A snapshot of every machine goes on until a volunteer with a later certificate returns. All earlier fork checks therefore stay, and none became unnecessary.
- A copy of *running* replicas can hold an uncommitted entry that the run discarded. It commits together with the hold.
- A contradicted ledger still serves its plain certificates. It cannot know where the histories parted, and `restore` needs them.

**Tests.** `tests/replica/test_restores.py`, `tests/integration/test_backup.py`, and the simulator's feature `restores`.
