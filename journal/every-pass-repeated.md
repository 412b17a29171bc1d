# Safety depended on the fleet's idle time

**Found by** a review of the admitted limits, by a model that had not written the code.

**Symptom.** In the model of `benchmarks.collusion`, 30 colluders in a fleet 20% slower than `fleet.toml` finalized 25 fakes in 32 attacks. The share of the final contributions that only they had
executed was 1.6 to 1.8% with the speeds of `fleet.toml`, 5.4% in the slower fleet, and 15% with the 300 fastest honest keys offline.

**Cause.** The second execution was optional. The leader [raised the share of repeats](required-repeats.md) only as far as the fast keys had time, by 10 points per round, and dropped it when a tenth of them were late.

| Option | Verdict |
|---|---|
| Hold finality for four rounds, for the spares | 1.3 to 1.4%, at the lag of full repeats. Colluders can attract spares, so those cannot count |
| The referee as the second auditor | One GPU executes three of 600 contributions per round |
| A default of `repeat_rate = 1` | A small run's repeats go to the referee, a large fleet exceeds the replicas' limit, and existing runs gain nothing |
| The leader logs the highest share that the replicas allow, once four operators are ready | Chosen. It needs no new rule of the ledger, and deletes the estimate of the capacity and its brake |

**A wrong guess.** The first version dropped the share whenever fewer than four operators were ready. Auditors that pause all lapse, so the rounds of their absence would have been audited once after their return.
The share now stays while the pool is short.

**Duplicates** take time from the repeats. Three rules were compared in the model, for 600 hosts, 50 rounds and one seed without fakes. They are within the noise of each other, so the rule stayed.

| A duplicate starts | Pace, finality lag | 20% slower |
|---|---|---|
| Before this change, with 10% repeats | 0.995, 3.1 | 0.989, 4.0 |
| At an auditor whose repeats are under three rounds old (chosen) | 0.991, 7.5 | 0.880, 8.6 |
| Only while under a tenth of a round's audits are late | 0.997, 7.0 | 0.866, 8.6 |
| Only at an auditor without any required audit | 0.990, 7.0 | 0.870, 8.3 |

**Result.** With `benchmarks.collusion --slowdown 1.2` and seeds 0 to 200, colluders finalized 107 fakes before (0.53 per attack, at most 3), and 4 now (0.02, at most 1). The model runs no spares at this rate, so it does not
assume more optional audits than real processes reach. During such an attack, with a conviction in most rounds, its pace is 0.54.

**Cost.** Finality lags about four rounds more, and a fleet without time for two audits loses pace. `init` gives equal machines 28 steps where it gave 42. With speeds spread over 30:1 and two levels, 19% of the compute trains.
`plan` models a part of a large fleet, so that model now takes the whole fleet's limit on repeats.

**What remains.** Two drawn auditors can both collude. A round that opens before four operators are ready, as round 1 can, has only `repeat_rate` and spares, and so has the share above the replicas' limit.
The ledger opens the upper work level by `repeat_rate`, so a fleet that was sized for 0.4.0 keeps that level and runs more slowly.

**Tests.** `tests/audits/test_repeats.py`. `test_a_busy_fleet_finalizes_only_contributions_with_two_passes` is the invariant, and failed before at both speeds. The four tests of the former rule became
`test_late_audits_do_not_lower_the_rate`, `test_idle_auditors_pass_every_contribution_twice`, `test_few_operators_do_not_leave_the_repeats_to_the_referee` and `test_extra_audits_of_a_large_fleet_share_one_limit`.
