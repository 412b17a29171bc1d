# Nothing maintained a backup once it was the only copy

**Found by** the model that followed this lead of an independent test: after an archive was emptied, `export` still exited with 5 after 167 s.

**Repair does finish.** With 26 rounds of two stripes and two missed fakes each, the third `export` and its replay passed 80 s after the loss. The earlier test had wiped
the members before they were done. A restart repeats the re-executions, because only memory holds which rounds are irreparable; export and replay then took about 100 s. A stored mark was
rejected: one wrong answer of a referee would end a round's repair for good.

An honest run on disks of 9 MB also recovered from an emptied archive, after 121 s and four failed exports. [One export now suffices](repair-order-after-archive-loss.md).

But an irreparable round stays incomplete, and scrubbing and copying covered only complete rounds.

| What happened | Where | Fix |
|---|---|---|
| Each member was replaced by a smaller disk, after the documented wait. None copied the backup, and the round could never be replayed | Real processes | A short disk omits a peer's backup only after verifying the archive's blocks, as for an eviction. Otherwise it copies the backup, or stays incomplete |
| Only one member had the backup. `export` always exited with 5, because it needs a majority's `not_found` before it asks for a sum | Real processes | The repair of an irreparable round copies its backup from a peer |
| A damaged backup or result file of such a round stayed damaged | Simulated nodes | The scrubber reads both, and repair replaces them |
| `incomplete_final_rounds` never returned to 0, so no replacement could be confirmed | Both | A round counts as held with its result file and a verified sum. The problem `final_round_incomplete` stays |
| It still stayed above 0 if the lost updates had read removed data, as an independent test of the servers found | Real processes | A member stops waiting for copies that neither its peers nor the archive have |
| Two new members never stored the round, because one peer's index was not enough and the archive had none | Simulated nodes | One is enough once the round is irreparable |

**Still lost.** If only one member has the backup, and its disk is discarded before anybody has noticed the archive's loss, no copy remains. That follows from reading, and is the [known loss](archived-round-backups.md) of short disks.

**Cost.** A replacement without the space for its peers' backups downloads those rounds once, and is incomplete while the archive is down.

**Tests.** `tests/aggregator/test_last_backups.py`.
