# A leader on a saturated core stopped ledger time, and kept leading

**Found by** a full-size run on 24 servers of one core. After a failover, ledger time stood still for 5.8 to 17.2 s in each of four rounds of 90 s, and for up to 4.7 s in later ones. Status named a missing quorum, although every replica was active.

**Cause,** from that run's logs and usage samples. During the uploads, the leader's core had no idle time, a fifth of it was stolen, and the replica got about 0.22 of it. Entries kept committing, at 2.5 per second.

- The clock stopped whenever a plan took over 1 s. That limit did not follow the round, although a leader that is stalled outright may count 1.8 s at that length.
- A transfer of the leadership needed slow pings for a whole round. The load lasted about 55 s per round, and at that size the margin of 940 ms is nearly the ping's timeout.

**Fix.**

- A plan may take a twentieth of the shorter of the round and the window, and at least 1 s. That is 4.5 s at full size.
- A leader that still loses 2 s and a fiftieth of a round within one round compares its machine with the best-connected peer's. It hands over if that one computes twice as fast under its present load. The growing tenures limit repetitions.
- A transfer may take three margins, since 1 s is too short for such a leader.

Simply yielding was rejected: the leader's work follows it, so equally busy machines would hold elections for nothing.

**Cost.** When all disks of a quorum hang, up to that twentieth of a window passes, instead of 1 s. The full-size run was not repeated.

**Test.** `tests/replica/test_slow_leaders.py` delays each plan by 1.5 s. With rounds of 90 s the clock keeps its pace, and with 20 s it does after one transfer. Without a faster machine, the leader stays and still loses time.
