# Keys that withhold repeats slow a busy run (open)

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
| A repeat that times out makes its key overdue (chosen) | 0.890 | 0.983; 0.887 |
| Any timeout does, also that of a first audit | 0.941, and 0.910 with another seed | Not measured, so not taken |

Each figure is one seed of 40 final rounds. An untried fix is to time out the repeats of a key that had no first audit pending.

The same test measured the order's cost without such keys: from its opening, a round is final after 9.1 round lengths instead of 7.9, and after 18.1 instead of 10.5 in the slower fleet.

**Tests.** `test_key_whose_repeat_times_out_counts_as_overdue`, and the expected failure in `tests/audits/test_withheld_repeats.py`.
