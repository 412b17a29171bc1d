# Two followers granted each other's pre-vote

**Symptom.** In simulator seed 36013017 on 75426d3, a failover took 9 s instead of about 0.4 s. Two replicas then restarted before the
old leader had been suspended, and the run waited for it.

**Cause.** Election timeouts are counted in ticks of 50 ms, so 1 to 1.6 timeouts of 250 ms are only four values. Two followers whose
ticks are in phase expire together in about one election of four. Each granted the other's pre-vote, both voted for themselves, and the
failed term doubled the timeout. That happened four times in a row.

| Option | Verdict |
|---|---|
| Finer random timeouts | It makes a tie rarer, but any two timeouts within one network delay still tie |
| A pre-candidate that grants a pre-vote abandons its own | Both abandon, and the timeout passes again |
| The longer log, and then the lower index, always refuses the other | A winner that reaches no quorum would block the loser for good, because a cold quorum needs every vote |
| The loser abandons, and the winner grants | It ties again if the grant overtakes the winner's request |
| **The loser abandons, and the winner refuses for half a timeout** | Chosen. A winner without a quorum grants at least half of the time |

**Tests.** `test_followers_that_time_out_together_do_not_split_the_vote` in `tests/consensus/test_scenarios.py` failed before.
