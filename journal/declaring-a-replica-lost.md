# The owner declares a replica lost

## Problem

After a power cut, no replica is active, so only the cold quorum of *all* unsuspended replicas can elect a leader. In a test with three sites, 4 of 5 or
2 of 3 intact machines committed nothing in 75 s. The only remedy was to start the absent replica on an empty disk, which needs a spare machine with its name and keys.

## Design

A replica on an empty disk votes for anybody and acknowledges what it is sent. The declaration lets the others assume exactly that, so it is as safe as the
replacement, under the same condition: that replica counts among the minority that may lose data. It needs no new log entry. Once the survivors
have rejoined, they are a normal quorum and suspend the absent replica. The first version waited the usual 30 s for that,
and a simulated second power cut within them needed a second declaration. It now waits 2 s. That missed a leader that the lost replica had
answered earlier in its term (simulator seed 769), so a declaration also makes the replica overdue at a sitting leader.

A randomized model of the protocol, with message loss, partitions, old disks and declarations of replicas that were only cut off, compared the variants.
Each ran 3,000 seeds of 2,000 steps:

| Variant | Unsafe seeds, 3 replicas | 5 replicas |
|---|---|---|
| The lost replica does not count among the minority, as with a timeout | 174 | 17 |
| The declaration holds for any process of the survivors | 54 | 1 |
| **It holds only for the processes that it names by nonce** | 0 | 0 |

The second variant fails when the "lost" replica returns and rejoins, so that another one may lose its disk, while a cut-off survivor still holds the declaration. The
survivors must also be a majority by themselves, because the lost replica stores nothing. The model found no violation without that condition, but a
committed entry would then be on fewer disks than promised.

## What the command refuses

The fault model makes a declaration safe, but the owner cannot know that it holds. The replica that receives it therefore also refuses if known losses would be a majority, or if a
replica or an aggregator has applied an entry that the best surviving log lacks. It waits 5 s and for a majority of each group to learn that. It cannot ask the
referees: a replica admits those only once its ledger says which ones the owner has removed.

**Tests.** `tests/replica/test_lost_replicas.py`, `DeclaredLossRun` in `tests/consensus/test_core_randomized.py`, and the simulator's `destroy_machine`.
