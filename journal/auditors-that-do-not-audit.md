# Auditors that do not audit, and keys that get no audits

**Found by** independent tests of a run's life cycle and of keys, by models that had not written the code. One of the waits was documented.

## Finality stopped for good

**Symptom.** Every volunteer ran `join --no-audit` with a default invite. No round was final after 100 round lengths.

**Cause.** While any auditor was enrolled, audits waited without a bound, so that an outage of a large fleet would not flood the referee.

**Fix.** That wait now ends after 40 round lengths, the time after which the ledger forgets an absent fleet anyway.

| Situation | The referee takes over |
|---|---|
| No key was ready for 40 round lengths | Every required audit at once, and the leader selects coverage audits at the referee's capacity. A bound for each audit instead would have limited the run to 8 rounds in 40 |
| A ready key answers other audits, and nobody else may take this one | That audit, 40 round lengths after its last draw |
| Version 1 | The same, by the audit's deadline and the logged capacities |

The transition uses none of these rules. The leader logs ticks up to each of those times, as for any deadline. The first fix logged only one,
when the time had passed. An independent review then measured 115 round lengths instead of 40 under changes of the leader, because a new
leader continues from the last logged time.

**Cost.** Such a run still waits 40 round lengths once, and then goes at the referee's pace. Audits are the last of the referee's
required jobs, so disputes wait no longer.

## `audit` with a default invite got no audits

**Symptom.** Two such auditors passed 0 and 58 audits in 34 rounds.

**Cause.** A key that may host got no initial weight, because its first slot measures it. This key never fills one.

**Fix.** Once such a key has let a seal pass, it gets an optional probe, like a lapsed key. The answer measures it. The first attempt gave
it a dedicated auditor's initial weight instead. By reading, that would also give required audits to hosts that are still downloading
or too slow for a slot.

**Tests.** `tests/audits/test_absent_auditors.py`.
