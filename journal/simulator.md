# The simulator

## Problem

Consensus, the ledger and the aggregator each had a randomized test of their own. Nothing ran them
together under faults, and their checks mostly asked the code under test what was true.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What runs | The unchanged asyncio nodes and clients on a virtual-time loop. About 1.3 CPU-seconds for 11 virtual seconds. | Only the pure cores: repair, retries, reports and cancellation live outside them. |
| What is durable | A search of the synced bytes for the acknowledged bytes. It survived a change of the record checksum unchanged. Compressing entries or updates would break it. | Opening the disks with the production stores, which would share their bugs. |
| What is correct | A second model of rounds and rollbacks, which takes from the production state only its decisions: whom it accepted, selected and convicted. | Calling `find_finality_blocker` and its relatives. Five planted bugs are in those predicates. |
| When a disk may lose data | Only if the disks that lost data earlier, and still lack some, leave it in a minority. | A fixed delay between losses, which reports legitimate loss as a bug when repair is slow. |

## The first version found nothing

20,700 seeds that healed every fault and then checked progress found no bug in the product. Line
coverage and a review of the model showed what it could not reach, and these were added:

- A minority that stays faulty during the progress check. This found bugs 1 and 2.
- Several events in one loop iteration, cancelled handlers, and a delay between a thread's work and
  its result.
- Bit flips followed by a restart, and losses aimed at the intersection of two quorums.

Reduced limits (segments of 7 records, caches of one item) were there before. None of the bugs below
needed them or the last two additions.

## Bugs found

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | No leader was elected for as long as the old one could send but not receive. | Until its contact timeout, that leader took both followers for absent and sent `Suspend` for one. The other then had no quorum. It needs `suspend_timeout_ms` below the contact timeout, which the defaults avoid. A unit test had asserted this suspension. | A majority must have answered for half of the absence. |
| 2 | The same stall, in 5 of 100,000 seeds. | The first fix counted replies by arrival, so delayed old replies passed for a majority. | It also uses the send time of the latest request that a quorum answered. |
| 3 | The leader logged about 4,000 beacon reveals in a row and used up the test's chain, in 1 of 100,000 seeds. | After an amendment shortened the coverage blocks, the planner saw a due round, while the draw looked only at each executor's first round. | Any due round ends the block. A checker now fails after five consecutive reveals. |
| 4 | One seed gave different disk contents in two processes. | The state snapshot encoded a set of keys in hash order. | The keys are kept in insertion order. |

No seed violated P1 to P7. The run of 100,000 seeds had the six failures of bugs 2 and 3; each of
them passes on the same code with its fix.

## Wrong checks

| The check demanded | Why that was wrong |
|---|---|
| Two passes whenever the last seal repeats all audits | A kept contribution keeps the repeat draw of an earlier seal's terms. |
| No coverage from a convicted auditor | Its passes in final rounds stand, and can cover later rounds of the same block. |
| Every reply of a restarted replica at or after its start index | A forwarded reply carries the position of the leader, which may apply slowly. |
| Progress with one replica cut off once all were ready | A suspended replica reports ready until its own disk has the entry. |

## Planted bugs

The number of seeds, of 200 unrestricted ones, in which the first version reported each bug:

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| Entries acknowledged before fsync | 200 | Updates of the abandoned base reused | 84 |
| Uploads acknowledged before fsync | 200 | Seal before recomputation ends | 60 |
| Updates of final rounds deleted | 200 | Abandoned contributions shown | 35 |
| Beacon revealed before the seal | 200 | Window of recomputed work kept | 34 |
| Entries committed from memory | 196 | Backlog bound exceeded | 31 |
| Retries refused after the seal | 190 | Host and substitute both accepted | 31 |
| Updates summed that missed the seal | 127 | Finalized with an open challenge | 23 |
| Uploads acknowledged on a minority | 124 | Vote before rejoin | 20 |
| Pinned epoch ignored | 101 | Silent executor convicted | 19 |
| History bound exceeded | 92 | Answer before catching up | 15 |
| Finalized with pending audits | 85 | Ledger time from the wall clock | 14 |
| Final rounds not repaired | 27 before a time limit | Late headers forgotten | 4 |

The last figure showed a weak check: it obliged a node to remember late headers, but not refused
ones. A test that names one catching seed would break at every change of timing. The tests instead
search 40 seeds, and give the rarer bugs a narrower scenario in which 25% to 100% of seeds caught them.

## What 100,800 seeds reached

At commit beb612e, seeds 1,000,000 to 1,100,799 took 37 CPU-hours, or 1.3 s each, and reached the
situations below. None failed these checks, nor did 23,800 other seeds at commit d8054fb.
[The independent check](independent-check.md) says what a second checker found.

| Situation | Seeds | Situation | Seeds |
|---|---|---|---|
| Rollback | 58,065 | Power loss of all nodes | 30,234 |
| Rollback of four or more rounds | 3,703 | The same with a machine gone for good | 3,635 |
| Conviction during re-derivation | 5,215 | Bit flip | 22,754 |
| Dispute | 49,306 | Empty disk | 14,820 |
| Slot filled by a substitute | 14,211 | Old disk | 14,350 |
| History bound | 42,305 | Full disk | 13,213 |
| Backlog bound | 19,211 | Referee killed in a dispute | 3,071 |
| Advisory | 737 | Offline replay | 20,176 |

## One wrong value

An outside check flipped single bits in running processes and obtained wrong final weights and honest
convictions. The simulator had only damaged disks.

| Decision | Reason |
|---|---|
| Walk messages and each node's objects generically | A list of chosen fields would hold only the faults that somebody had thought of, and would miss every new cache |
| Choose the endpoint or the attribute first, then the field | Heartbeats and long lists would otherwise take nearly every fault |
| One wrong value per seed, and no other loss of data in that group | That is what P8 promises. Judging when a node has healed would need a model of each defence |
| Judge only what others take from the faulty process | Its own replies cannot be right before its next check |

With one endpoint per armed fault, half of 40 seeds never met their message, so a fault now takes three.
With equal weights for all attributes, 2 of 39 seeds failed on the unprotected code, because the ledger
state was one attribute among many. Weighting by the square root of the number of fields gave 9 of 120.
Wrong message fields failed 19 of 200 seeds, and an archive that syncs after a second 24 of 40.

Once messages had checksums, a flip in transit tested little more than the checksum. Flipping a command in
the leader just before it is logged then found two more faults in 6 of 80 seeds: a logged pass with a wrong
signature, after which replay fails for good, and a wrong verdict that convicted an honest host. Later seeds
found a replica that answered from a peer's snapshot before it had caught up, and a healthy replica that
exited when a peer called its damaged request invalid.

## Unresponsive keys

The check of progress began by revoking silent auditors, and executions took no time, so stalls of hours
passed. The feature `unresponsive_keys` has paced devices, default timeouts and no revocation, and bounds the
time between commits. It has no faults of nodes, because those would make any tight bound false.

## What 14,000 seeds of version 2 found

4,800 mixed seeds, and then 9,520 with a wrong value armed, at 2 to 3 CPU seconds each:

| Finding | Seeds | Outcome |
|---|---|---|
| A page of a host's slots ended before its latest slot | About 1% | Fixed |
| A report with a wrong stripe index raised in the leader | 3 | Fixed |
| A wrong run id in one replica ended the volunteers that polled it, and in the leader made replay fail | 1 | Fixed |
| No coverage audit started once the only auditor had lapsed. This needed no wrong value | 1 | Fixed |
| A wrong header count in the leader logged a sample that replay rejects | 1 | Fixed |
| A wrong log index in the referee's session blocked its reads | 1 | Fixed |
| The simulator itself read a guarded field of the faulty node | 1 | Fixed |
| An aggregator with a wrong round number in a commit dropped its copy of an abandoned delta, and did not fetch it again | 1 | The scrubber now compares each final round's deltas and struck updates with the ledger |
| A process allocated memory until the kernel killed it, which lost the rest of its batch of seeds | 3 batches | Cause unknown; a wrong number that sizes a collection is likely. Seeds now have a memory limit |
