# One wrong value in an aggregator kept a third of the hosts out of every round

**Found by** an independent test of the servers, by a model that had not written the code. It changed one bit of a cached domain prefix in one aggregator of three.

| Prefix | Effect | Fix |
|---|---|---|
| `header` | It answered `invalid` to correct uploads, 192 times in 23 rounds, and stayed ready | The prefixes are among the checked constants. A host takes `invalid` only from two members, and avoids one whose refusal another contradicts |
| `object` | It exited with an error about the initial weights | A node that fails verifies its constants, and restarts if one has changed |
| `chain` | It reloaded its state at every check | A follower restarts instead of a third reload |

**Cause.** No check covered module-level values, and a host took one member's refusal as final. The second opinion covers any wrong value in one member, also where no checksum exists.

**Cost.** An upload that is really invalid is sent to a second member. Correct uploads cost nothing more.

**Tests.** `tests/aggregator/test_wrong_replies.py`, `test_changed_domain_prefix_is_detected` and `test_state_that_reloads_do_not_repair_ends_the_process`.
The restart after a failure was checked only on real processes.
