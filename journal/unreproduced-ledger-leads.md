# Leads about audits and finality that showed no bug

Models that had not written the code noted these, without a reproduction.

| Lead | Attempt | Result |
|---|---|---|
| A late pass of an abandoned fake counts | 40 scripted ledgers of both versions, with and without the revision. The pass came after the rollback, the reopening, the refill, a challenge or the verdict | It never verified or covered the slot's new contribution. Before the verdict it convicts its signer; after a challenge, that was required only under the revision |
| A suspicion holds finality during an archive outage | Real processes: an equivocation on round 5 after 50 final rounds, with SeaweedFS paused and the aggregators and the referee restarted | Convicted after 3.0 s, and finality went on. The trial needs deltas and data, which stay on the disks |
| Finality missed 90 s with the referee and one aggregator down | Real processes with both killed | With three volunteers, ten more rounds were final within 13 s. With two, finality waited all 90 s for one required audit. With a second referee, the same fleet finalized 20 rounds in 25 s |
| A challenge that races a reveal leaves a public secret in use | A scripted ledger, now in `tests/audits/test_revealed_secrets.py` | No challenge rejects a reveal, and the round's later draws use the next value |
| A replica cannot discard `assign_oldest` from a fork | Reading | `AssignOldestAudits` is a subclass of `AssignAudits`, and the check uses `isinstance` |

The third matches a documented wait: of two volunteers, neither may repeat the other's pass, so only a referee can. No log of the first observation remained.
