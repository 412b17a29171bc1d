# Replies that an aggregator used without a check

**Found by** simulator seed 41000068. One wrong `host_index` in one aggregator's ledger state reached that member's screening
statistics. A healthy screener cached them, and ended with a `ValueError` when it joined the stripes. With one stripe, nothing
compared them: the screener logged an audit of the wrong host.

**Fix.** The screener compares each reply's `host_indexes` and `parameter_count` with its own round, and asks the next member if
they differ. It checks its cache the same way. The expected hosts come from the roster, not from the headers, because the
screener's own statistics are built from those.

| Option | Why not |
|---|---|
| Catch the `ValueError` and retry | The cache keeps the wrong reply, and one stripe raises nothing |
| A checksum on the reply | The value was wrong before the reply was built |
| Refuse statistics that are not finite | A volunteer chooses its values. If one could overflow a float32, every member would refuse the round, which then never becomes final. A wrong float only changes which hosts get an additional audit |
| Measure on two members | It doubles the largest cost of a large round, for the same gain |

**The same mistake elsewhere.** Every call of the aggregator was read for it.

| Reply | Effect of one wrong value | Now |
|---|---|---|
| A certificate's `reexecuted_count`, in the pruner | A member deleted the updates of a round that was not fully re-executed | Two replicas must agree |
| A round's struck headers and slots, in the repair of abandoned commits | A rebuilding group declared a delta irreproducible, and the run stalled | Two replicas must agree |
| `pin_final_state` | A state older than the requested one | Its round is checked against both bounds |
| Updates, deltas, weights, sums, parities, backups | None: they are verified by digest or by the round's sum | |
| Reports, proposals, polls of the log | None: they have checksums | |
| A relay's `is_stored` | `stored` with one copy too few, until repair copies it. Finality needs each member's own report | The reply has a checksum |
| The sketch seed | Near-duplicates of one round go unnoticed | Two replicas must agree. One suffices if no two do, because finality waits for the screen |

Echoing the stored record's checksum instead of a flag was not built, because the flag already comes from a lookup by the update's digest.
A wrong float in the screen's own computation remains. It moves an additional audit, which convicts nobody by itself.

**Tests.** `tests/aggregator/test_wrong_replies.py`, `tests/aggregator/test_screening.py`, `test_one_wrong_reexecuted_count_prunes_no_update`, and the faulty replica of
`test_abandoned_commits_are_derived_again`. A first version of the last one corrupted the replies to one aggregator only, and passed
without the fix, because that member copied the delta from its peers.
