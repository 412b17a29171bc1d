# A failover dropped the spare audits

**Found by** a reading of the admitted limits, and shown on real processes by a model that had not written the code.

**Symptom.** The round during which the leader died got no spare audit. Neither did the one in which any replica started, because that renews the beacon.

**Cause.** `SpareQueue` was filled only at a contribution's first draw, in the leader's memory. A renewal empties it on purpose, because it publishes the order. The queue also forgot a contribution
that no auditor could take, or whose spare was never answered.

**Fix.** Once per round and after a renewal, the queue takes from the table every contribution with one execution and no live spare. A passer that is offline counts with the highest share, or a colluder
would pass and disconnect. A round in which every pass is repeated has no spares.

**A wrong guess.** The first version looked for a passed spare by its kind, which the table clears at the pass. It queued every contribution again in each round, and that backlog stopped all duplicates.
Any uncounted pass now counts, so after a failover a duplicate can stand in for a spare.

The refill also crashed a leader in a run's first round, where its due times are negative. The simulator found that.

**Test.** `test_every_contribution_with_one_pass_gets_an_answered_spare` in `tests/audits/test_spares.py`, with a new leader, a renewal and unanswered spares. All three failed before.
