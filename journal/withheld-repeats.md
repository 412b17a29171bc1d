# Keys that withhold repeats slowed a busy run

**Found by** an independent test of audits, by a model that had not written the code, in the modelled fleet of `benchmarks.collusion`. It was not run on real processes.

**Symptom.** Some of 600 keys answer every first audit, and a repeat only when they would otherwise lapse. No answer is wrong, and the delay stayed bounded over 130 rounds.

| Such keys | Pace before [first audits preceded repeats](first-audits-before-repeats.md) | After |
|---|---|---|
| 0 | 0.987 | 0.985 |
| 30 | 0.963, 0.957 | 0.863, 0.861 |
| 90 | 0.867, 0.869 | 0.767, 0.781 |
| 200 | 0.696 | 0.541 |

**Cause.** A repeat now waits for every first audit, so its age no longer counts against its auditor. These keys kept their weights. They also hold more than the last 4% of a round's audits, which time out despite congestion.

| Attempt, with 30 keys | Pace | Without such keys; in a fleet 20% slower |
|---|---|---|
| None | 0.863 | 0.985; 0.894 |
| A repeat that times out makes its key overdue | 0.890 | 0.983; 0.887 |
| Any timeout does, also that of a first audit | 0.941, and 0.910 with another seed | Not measured, so not taken |

Each figure is one seed of 40 final rounds.

The same test measured the order's cost without such keys: from its opening, a round is final after 9.1 round lengths instead of 7.9, and after 18.1 instead of 10.5 in the slower fleet.

**Fix.** A repeat that is older than three rounds times out in any congestion if its key is idle: its slots and passes, at its best speed, fill less than half of its time. That timeout does not lower the key's weights.
A key that fakes a lower speed to evade the rule gets fewer repeats.

The pace of 40 rounds was a misleading measure, since a rule can raise it by letting finality lag. The later attempts therefore also counted the final rounds per round length, from round 25 on.

| Attempt, with 30 keys; seeds 3 and 4 | Pace, 75 rounds | Finality, 75 rounds | Finality, 200 rounds | Without such keys, 75 rounds |
|---|---|---|---|---|
| Without weights for repeats | 0.955, 0.961 | 0.959, 0.959 | 0.951, 0.947 | 0.983 |
| Before this fix | 0.944, 0.919 | 0.896, 0.967 | 0.946, 0.909 | 0.994 |
| Repeats time out three rounds behind the median key's oldest audit | 0.970, 0.970 | 0.899, 0.898 | | 0.967, because honest keys lose work |
| An idle key counts as overdue | 0.947, 0.948 | 0.901, 0.876 | | 0.993 |
| Its repeats also time out | 0.972, 0.970 | 0.928, 0.927 | | 0.991 |
| **They time out, and it keeps its weights** | 0.999, 0.995 | 0.921, 0.924 | 0.967, 0.967 | 0.990 |
| It also gets no repeats for eight rounds | 0.992, 0.994 | 0.921, 0.950 | 0.967, 0.972 | 1.000 |

The last row gains too little for its state. Lower weights did harm because the honest keys have no time for those keys' first audits.

**Cost.** With 30 such keys, finality lags 13 to 15 rounds, against 9 to 10 without weights for repeats. In a fleet that is 20% slower and has no such keys, the pace was 0.878 instead of 0.871, and the lag 15 instead of 13.

**Tests.** `test_key_whose_repeat_times_out_counts_as_overdue`, and `tests/audits/test_withheld_repeats.py`.
