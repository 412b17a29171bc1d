# The simulator's check of P1 was lax during changes of servers

**Found by** a review of the changed checks, by a model that had not written the code.

| It accepted | It now demands | Shown by |
|---|---|---|
| A leaving member's copy as part of any majority | That copy counts only for rounds that had opened when the member was replaced | `tests/simulation/test_durability_checker.py` |
| A majority of the ordered voters, from the order on | Some replica has appended that change | The planted bug `count_a_learner_in_the_quorum`, in 8 of 8 seeds |
| A new voter with an empty log, because the others are a majority | It has every entry up to its addition, unless a fault wiped it | The planted bug `promote_a_learner_before_it_has_the_ledger`, in 3 of 8 seeds |

The early release of a source already had the planted bug `release_a_copy_before_it_is_replaced`. For an entry that a wiped learner never stored, the earlier voters keep their obligation.

**What failed first.** The owner and the leader each wait for a learner, so the planted promotion must disable both waits. With the random faults of `replica_changes`, the learner in the
quorum showed in 1 of 12 seeds, because fast disks store every entry before the check. Both bugs therefore run with slow disks.

**The leader's crashes.** `tests/simulation/test_leader_crashes.py` had lowered its bound from six crash points per round to four, because group commit joins writes. A further case writes one entry at a time, and has the former bound.
It passes, and costs about 160 core-seconds.
