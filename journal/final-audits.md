# Auditing a convicted key's final work

**Problem.** A final contribution was re-executed only if all its auditors were convicted too. A host that had finalized a fake with one colluder, or outside a 5% sample, could be
convicted later and that fake never got an advisory.

| Option | Why not |
|---|---|
| The referee rechecks it all | One key with 1,000 contributions is 8 hours of its GPU at 30 s each, and hand-overs wait for rechecks |
| The leader draws from the round's secret, as for other audits | It needs a new kind of draw in the leader's self-check and in replay |
| The transition draws from the latest public value | A key can then choose when to be convicted, or which partners are online |
| **The transition draws at the next reveal** | Chosen. The value is secret until that entry, the pool is fixed before it, and replay checks the draw by applying it. The cost is one draw per round |

The state holds no final contributions, so the leader names them in batches, and each participant only keeps the range of rounds with its work. Any conviction triggers this,
whatever the offence: a false passer or an equivocator is as likely to have faked.

An audit is not given to whoever is idle, and no queue length limits the draw, because a colluder would attract the audits by passing them quickly.

**Limits.** A colluder is drawn with its share of the weights, and its pass ends the audit without liability: keeping such passes would grow the state with the history. Each audit needs
the weights of an old round, so a model of 1.2 billion parameters has one pending at a time. Neither rate was measured at that size.

**What failed.** The checker rejected these duties at first, in 16 of 80 seeds, because it expected a contribution id. A final round keeps none, so the header identifies the task.

**Tests.** `tests/referee/test_final_audits.py`. Each simulator seed requires an advisory, or a new pass, for every final fake of a key that is convicted later.
