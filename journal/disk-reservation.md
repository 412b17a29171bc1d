# A short disk only delays rounds

## Problem

The real-size run on eight machines deadlocked in round 5. Three aggregators shared each disk, and each kept
two rounds free for itself alone. Nothing limited repair or relays either. Once a disk was full, the snapshot
and the result file that precede archiving could not be written, so nothing ever freed space.

## Options

| Option | Verdict |
|---|---|
| A setting with each aggregator's share of the disk | Wrong by default, and wrong again after any move. |
| Preallocated ballast files | They need no coordination, but compressing and copy-on-write file systems ignore them, and a released ballast is anybody's space. |
| Each report names its file system and its needs, and the leader returns the neighbours' total (chosen) | The reports existed. Two machines with one host name and device number over-reserve, which is the safe error. |

Admission alone is not enough, because a minority member keeps receiving updates after the majority has
admitted a round. Every bulk write therefore has a rank, and must leave room for the ranks that are closer to
freeing space (`store/space.py`).

Two changes lower the need. With an archive, a final round's file is renamed and never rewritten, since it is
about to be deleted. Without one, the rewrite is skipped when it does not fit. The second reserved round, which
used to be for that rewrite, now lets a rollback recompute the oldest round.

A reservation does not expire with its aggregator's reports. One that returns needs the space to catch up.
