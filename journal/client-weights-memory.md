# A rollback multiplied a client's copies of the weights

**Problem.** In a full-size run, 6 of 16 processes with 37 hosts each grew from 11 GB to over 24 GB within 20 s of a conviction, and were killed. The cache held one version of 4.8 GB.
Slots loaded the old lineage and the prefetch loaded the new one. Each load evicted the other's result, so hosts derived further copies of a version that their neighbours still held.
A single client had the same fault with audits: its slot, a suspended audit and a load could hold three versions, and the budget allows two. An audit's load also evicted the head.

| Change | Effect |
|---|---|
| A weak map of every version that something still reads | No version is in memory twice |
| The latest slot's base stays, besides one other version | An audit no longer costs the next slot a walk back to the head |
| Audits reserve their base, in order of arrival; a prefetch without a reservation takes only deltas | At most two versions. Slots and disputes never wait |
| A version that nothing reads advances in place; another is evicted before a copy | No third copy of the eight stripes in progress, and no copy at all for a host that audits nothing |
| The latest 12 deltas stay, if they fit a sixteenth of the weights | An audit of a recent base downloads nothing |

A pass in place runs in its own task, because a cancelled load would otherwise lose the only version. A reservation gives way after two rounds: its holder may be waiting for weights that a group has lost.

Exempting the head from the reservations was rejected. It would let audits on two bases overlap, but the head becomes a third version at the next commit.
The price is that audits on different bases of a large model take turns, unless `--cache-mib` has room for three versions.
