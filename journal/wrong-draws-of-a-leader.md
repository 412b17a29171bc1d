# One wrong value in the leader made a ledger that never replays

**Found by** an independent test of the servers, by a model that had not written the code. It changed one bit of a cached domain prefix in a running leader.

| Prefix | Effect |
|---|---|
| `auditor` | Every replica committed draws that do not follow from the beacon. `replay` and `watch` refused the run for good |
| `beacon` | The ledger rejected each reveal, and finality stopped. The leader neither yielded nor restarted |

**Cause.** The leader checked its draws with a second generator in its own process. Both read the same prefix, strings and compiled kernels.
The checksums of constants covered no module-level value, and ran only every 0.5 s.

**Fix.**

- Another replica repeats each `DrawAudits` before it is logged. The first confirmation suffices. One contradiction makes the leader yield, and two make it restart.
- The constants include the cache of prefixes, and the leader verifies them before each append.
- A leader restarts once the ledger has rejected one beacon value three times.

| Option | Why not |
|---|---|
| No cache of prefixes | The string literals are then just as exposed, and nothing checks them |
| Only a checksum of the cache | It misses the kernels' code and tables |
| Check in every replica's transition | The entry is logged by then, and followers have no secret |
| Restart at one contradiction | A healthy leader would restart for a wrong follower while the third replica is down |
| Wait for an answer without a bound | Peers may lack the beacon chain. After 1 s the leader's own check suffices, which takes a second fault |

A string that changes in place keeps its cached hash. The check of the prefixes therefore also looks each domain up with a new copy of its name.

**Cost.** Verifying a replica's constants takes 44 µs, of which 17 µs are for 50 prefixes. A lookup of a prefix is no slower than before.
A plan with draws waits for one round trip and for one follower's check, and each follower spends what the leader's check costs.
These figures are from `benchmarks.round_overhead --hosts 600 --client-processes 4`, with about 7 such plans per round, on 29 cores that had a load average of about 60:

| Measure | Result |
|---|---|
| A follower's CPU time per check | 1.7 ms in the median, 8.1 ms at most |
| The planner's wait per plan | 19 ms in the median, 82 ms at the 90th percentile |
| Median round without the check, three runs | 1.26, 0.89 and 1.00 s |
| With it, alternately | 1.11, 1.08 and 0.67 s |

The noise hides the difference. No idle machine and no larger fleet was measured.

**Tests.** `tests/replica/test_shared_values.py`.
