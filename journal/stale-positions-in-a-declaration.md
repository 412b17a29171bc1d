# `declare-lost` counted positions from before the survivor's pause

**Found** by an independent test of the servers, by a model that had not written the code. The leader's machine was paused while the other two confirmed an order. One of those was then lost,
the other returned on an earlier snapshot, and two of three aggregators were down. `declare-lost` succeeded, and the order was gone.

**Cause.** A replica forgot which followers it had heard only at a periodic check during which it served. Polls from just before a pause, polls queued during it, and polls from before a partition
counted for ever, although their positions were older than the lost entries.

**Fix.** A position counts towards a group's majority for 4 s. Followers without a current ledger announce theirs each second. After 4 s without any poll, the wait of 5 s for all followers starts again,
so the polls that were queued during a pause expire before it ends. A position that is ahead of the log still refuses the declaration for good.

**Rejected.** Asking each aggregator with a nonce. It needs a new call between nodes, and shows no more than their announcements do.

**Cost.** A majority of each group must be up during the command. Before, it sufficed that each had been up once.

**Test.** `test_declaration_counts_no_position_from_before_the_survivors_absence` in `tests/replica/test_lost_replicas.py`, with a pause and with a partition.
