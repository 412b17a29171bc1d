# No second copy of bytes that are still arriving

**Problem.** When the uploads of a round needed half of five links of 12.8 Mbit/s, 98 and 120 of 180 contributions committed, with five and four elections.
The servers received 13.4 and 11.1 times the committed bytes, and need 5. Every mechanism for failover took a slow transfer for a dead one.

**Method.** Real nodes in network namespaces, CUBIC, drop-tail queues of 100 ms, 20 hosts, 800 kB updates and 20 s rounds, on four cores of a busy machine.
The nodes logged each payload. Each row is one run, and includes the rows above it unless it says otherwise. A run of four or five rounds loses a whole round to any delay, so compare only runs of one length.

| Change | Committed | Bytes received | Duplicate relays | Failed relays | Repair fetches |
|---|---|---|---|---|---|
| [Link priorities](link-priorities.md) alone | 40 of 80 | 15.8 | 149 | 69 | 21 |
| Only this one: relays paced at a configured rate | 60 of 80 | 9.8 | 196 | 7 | 34 |
| A call's timeout restarts while the kernel delivers its request; a member asks the source before it adopts; repair waits while a relay arrives | 60 of 80 | 9.2 | 116 | 5 | 1 |
| The same, for nine rounds | 140 of 180 | 8.5 | 256 | 6 | 15 |
| An aggregator asks its group before it requests a second payload | 80 of 100 | 8.3 | 133 | 7 | 9 |
| A host does not hedge an upload that moves | 135 of 180 | 6.8 | 4 | 1 | 17 |
| It hedges at half of the time to its deadline; a lost race for a delta no longer moves it to another aggregator | 120 of 180 | 9.2 | 153 | 14 | 26 |
| The same, with relays paced at a configured rate | 160 of 180, every slot of eight rounds | 6.5 | 6 | 0 | 4 |

No run after the first two rows lost a leader to a timeout. The two to four changes of leader in each were voluntary hand-overs to a replica with a shorter queue.

## What it showed

- **The last 256 KiB of a relay sat in the kernel for longer than the 2 s timeout.** The acknowledged bytes of `TCP_INFO` now count as progress, above 1 KiB so that pings do not.
- **Adoption looked like the main source of duplicates, and was not.** A third of the hosts hedged while their own payload was still in transit, and each copy cost four relays.
- **Without any limit on that wait, a slow aggregator could cost its hosts their slot,** so the hedge stays at half of the time. Unpaced, enough uploads take longer than that to bring the duplicates back.
- **Hosts drifted to one aggregator,** which then had to relay twice its share: a delta that arrived second marked its node as suspect. The run after that change was no better, so its gain is unproved.

## Open

Without a configured rate, the target of 98% is missed. Sixteen unpaced connections per node share a buffer of 160 kB, and the slowest decides the round.
The estimate that paces downloads must not pace relays: slow readers can lower it. Relays need their own, from the connections between nodes, and uploads need admission at the receiver.
