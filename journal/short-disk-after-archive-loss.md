# Repair after a large loss in the archive filled the disks

**Found** by an independent test of the [backups](archived-round-backups.md) on small file systems, by a model that had not written the code.

| What happened | Cause | Fix |
|---|---|---|
| Restored rounds made the disks short, and every member evicted the only backups of other lost rounds | Eviction spared only the rounds whose loss was known | It first checks the digest in the metadata of each of the round's blocks. A missing block starts repair, and an outage evicts nothing |
| With 26 lost rounds that held fakes, no round opened again | All were re-executed at once, which left no space for the copy that ends a repair | A further round starts only if all started ones fit twice, beside a new round |
| The same, with two fakes per round | The re-executed updates of an irreparable round stayed for good | They are deleted once the parity and the backup have failed to complete an archived round |

Evicting during an outage was rejected: a deleted bucket looks like an outage, and would cost every backup in turn.

**Cost.** One small request per block and eviction. A disk that is full of backups delays new rounds while the archive is down. That check downloaded no block, so it [missed damage inside one](eviction-of-a-damaged-round.md).

**Tests.** The last three of `tests/aggregator/test_backups.py`.
