# Slow readers at most addresses slowed down all downloads

**Found by** the fix of [one slow reader](slow-reader-link-estimate.md), as its remainder.

**Cause.** The estimate falls when two thirds of the addresses are congested. One turn of 8 KiB queues for 65 ms on a line of 1 Mbit/s, so such readers held it at its minimum. At that rate, no further reader was admitted.

**Fix.** A full link delays every connection. So the estimate does not fall while one address has stayed uncongested for five samples beside a congested majority. An address within 3 ms does not count beside distant ones,
because it may not cross the bottleneck. Near the minimum, up to 16 addresses are admitted, so that one of them can show that.

**Method.** The scheduler alone, on real TCP with Reno, in a network namespace with shaped classes and no added delay. The link has a drop-tail queue of 100 ms. Each figure covers 15 s, after 15 s, in three runs on a busy machine.

| Link and readers | Measure | Before | After |
|---|---|---|---|
| 100 Mbit/s: three at 1 Mbit/s, one fast | Mbit/s of the fast ones | 0.3 | 88 to 96, in nine runs |
| Eight at 1 Mbit/s, two fast | | 0 | 80 to 96 |
| Six at 5 Mbit/s, one fast | | 5.4 to 5.7 | 55 to 95 |
| 20 Mbit/s, full of 12 fast ones | The slowest 5% of another connection's round trips, in ms | 20 to 22 | 21 to 25 |
| 50 Mbit/s and 20 | | 17 to 20 | 18 to 26 |
| 200 Mbit/s and 150 | | 21 to 60 | 32 to 100 |

**What failed.** The first version forgot an address's count whenever most addresses looked uncongested. It passed the simulated test, but three of nine real runs stayed below 1 Mbit/s, because slow lines look idle now and then.
Counting an address's previous sample too changed nothing: three of nine again. The count now decays instead. Keeping it for good was rejected, because on a full link with many readers, some miss every burst of congestion.

**Cost.** The last row may show a longer queue with many readers, but its runs vary as much as they differ. A client that acknowledges bytes before it has them can now keep the estimate from falling, for which it needed a third of the addresses.
More than 16 slow addresses that come first can still fill the places. If all readers are slow, they still lower the estimate.

**Tests.** The last three of `tests/network/test_link_scheduler.py`. The first was an expected failure, and the last, with twenty slow addresses, is one.
