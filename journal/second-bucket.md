# A short disk deleted a round's only independent copy

**Problem.** No re-execution reproduces a fake that the audits missed, so each member keeps a [backup](archived-round-backups.md) of an archived round.
A short disk deleted the oldest backups. At 1.2 billion parameters they grow by 4.6 TB a day, so every real disk is short, and nearly all of a long run
rested on one bucket. A test with two missed fakes, full disks and an emptied bucket could not replay its round.

Two more paths made the same mistake. The archiver deleted a round's local updates although their backup had not fit, and a replacement with a short disk omitted the backup.

| Option | Result |
|---|---|
| Never evict | Tried earlier: real processes with short disks opened no round in 120 s. It stays as the behaviour without either setting, for small runs |
| Evict only what a second bucket has | Chosen. It costs one more copy of the sum: at most 4.8 GB per round, against 11.8 GB of updates (calculated) |
| Trust the archive's replication | Offered as a declaration, because the product cannot check it |

**When to copy.** Copying at eviction saves storage while disks are large. But each eviction would then wait 60 s for durability, with a margin of
one round, and the loss of the archive and all disks would stay fatal. One member therefore copies each backup when it is written.

**Durability without state.** A store can lose a write that it has served. Remembering when each of 1,200 blocks per round was first seen would
take memory, and a new wait after every restart. The uploader instead waits once, and then stores a receipt with the blocks' versions. An evictor
compares those, downloads the blocks and checks their sum. Recovery ignores the receipt, which may itself be lost.

**A wrong guess.** Without a second bucket, the first version let a backup take the space of the oldest round's updates. A disk that was down to its
reserve could then never replace a round by its smaller backup. That write may now use the reserve, since a larger deletion follows.

**Existing runs** were sized for eviction. `init` now always writes `is_archive_replicated`, so its absence identifies them. A default of true would have left new runs exposed.

**Limit.** A copy of an update that read removed data is still evicted once the archive shows it. The backup keeps its round replayable.

**Tests.** `tests/aggregator/test_second_bucket.py`. The simulator draws one of the three settings, and checks every deletion of a backup.
