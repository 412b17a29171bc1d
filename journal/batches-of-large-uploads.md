# Batches of large uploads

**Problem.** At full size, each of an aggregator's 1,200 copies per round had its own relay, thread switches, write and sync, because a member gets only about three uploads per stripe and second.

**Design.** In a round with a deadline, a stripe of at least 512 KiB waits for others before it is checked, as small ones [already did](aggregator-cpu-time.md). The wait is at most 1/150 of a round,
1 ms per host and 1 s. It shrinks to 0 a sixth of a round before the deadline, and is 0 on congested links. A host sends four stripes at a time, so its link stays busy while one waits.
