# `export` omitted a round's sum on one member's word

**Found** by an independent test of clients, by a model that had not written the code. An aggregator that had missed a pruning
returned during an outage of the archive. `export` exited with 0 without the round's sum, and `replay` then failed on a fake of that round.

**Cause.** That member's `not_found` outweighed two replies of `unavailable`.

**Fix.** Updates and sums are missing only if at least half of the group says so. Otherwise the call retries, and ends as unavailable.
Other objects keep the earlier rule, because their readers record nothing and may have another source.

**Test.** `test_minority_cannot_declare_a_round_pruned` in `tests/client/test_session.py`.
