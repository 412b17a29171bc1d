# A budget for an aggregator's memory

**Problem.** The full-size run on 24 servers of 4 GB scored a goodput of 0.846, because two aggregators of one group ran out of memory
([where the time goes](where-the-time-goes.md)). Each had two stripes of 75 million parameters. Weights, moments and a sum are one array of 300 MB each, so six
arrays and 0.6 GB of other memory are the steady state. After a first series of fixes, a replacement still peaked at 3.3 GB, its peers at up to 3.7 GB, and a
replacement that a rollback reached at 5.1 GB ([aggregator CPU time](aggregator-cpu-time.md)).

Those fixes put a lock around each allocation that a log had shown. There were four such locks, none knew of the others, and about ten allocations had none.

## Options

| Option | Outcome |
|---|---|
| More locks, or one lock around each job | Rejected. A job also reads the archive, so a hanging read held all others until its timeout. A lock does not cover an array that outlives the job, such as cached weights |
| Every allocation waits for room in one pool | Rejected. A derivation would wait for a repair, and one that holds a sum and needs a copy can deadlock |
| A limit from the machine's memory | Rejected. The rare orders of events would occur only on small machines, and `plan` could state no figure |
| **A fixed share for derivations, and leases for the rest** | Chosen |

## Design

A process of n large stripes has 3n arrays for its derivations, and n spare ones.

| User | Rule |
|---|---|
| Derivation | One state and one sum per stripe. A state is freed before another is downloaded or loaded. A second sum takes one of n/2 permits, and waits only for other derivations |
| Repairs, backups, screens, rebuilds of weights | Each array has a lease on one of the other n/2. The lease ends with the array's last reference, or with its job |
| Cached weights of earlier rounds, and the mirror's copy | They use any spare array, and are evicted when it is needed. The mirror rebuilds them and continues with its next part |
| A state that a peer is copying | The sender writes it to a deleted file before its step, instead of copying it in memory |
| A sum whose next batch is a second late | If another job waits, the sum is encoded, to about an eighth, until the batch arrives |

A job that holds a lease never waits for a second one, nor for the lock of bulk steps. Any other cycle of locks ends after 60 s, when the first waiter fails and is retried.

**The memory that "something retained" was most likely in reference cycles.** A replay allocated its sum, found the updates missing, and tried again. Each such block stayed for 10 to 15 s.
A sum is now allocated with its first batch. Before an aggregator maps a block of 64 MiB or more, it also collects cycles, frees its spare blocks and trims its heap.

## Results

Two stripes of 75 million parameters, 250 hosts and 25 s rounds on four busy cores, with an archive and a mirror. One aggregator's disk was erased after 105 s, and round 7 was rolled back. One run each.

| Peak resident memory, GB | Before | After |
|---|---|---|
| The replacement, until it reached the head | 3.3 | 2.9 |
| The replacement, in the rollback | 5.1 | 2.9 |
| Its peers | 3.1 to 3.7 | 2.9 |

The rollback did not meet a repair's sum in that run, so it shows seven arrays. Eight are 3.2 GB, which `plan` states.

A simulated test counts the live arrays of each process during a replacement with a rollback, an archive, a mirror and a reader of old weights. It found four more ways to a ninth array than reading the code had:

| Cause | Change |
|---|---|
| A stored sum was decoded before its label showed that it was of no use | The label is checked first |
| A loop variable kept evicted weights | It holds a time instead |
| The program's initial weights were generated beside their copy | That copy takes a derivation's permit |
| Damage was found between a step's preparation and the step, so the state stayed cached and was copied | The snapshot is written then |

## What exceeds the budget

- Recomputing a delta that no member and no archive can supply, or a final snapshot without a peer's copy or a backup, holds an old state: two more arrays.
- A step copies an array whose reader outlasts a twentieth of a round, and a state that a full disk can neither snapshot nor take for a peer.
- The screens of a sampled round hold its sum and a copy of the second moments: half an array more.

## At full size

Eighteen rounds on 24 servers of one core and 4 GB, with a destroyed server and a rollback, lost no process. Most aggregators peaked at 2.8 to 2.9 GB, and the replacement at 3.07.
One of its peers reached 3.45 GB while the destroyed member was absent. That fits the queue of relays to that member, which the budget had overlooked. Its limit is now 128 MiB instead of 512.
