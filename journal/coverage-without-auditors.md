# A sampled run selected no coverage audit after its auditors had left

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** Finality waited at `coverage` without end, also after the owner had revoked every auditor.

The leader selects a coverage audit only when somebody has the capacity to run it. It misjudged that in two ways.

| Cause | Fix |
|---|---|
| Best-effort audits of departed auditors never time out, and the referee never runs them. Yet 64 of them filled its queue | Only required audits count, as in version 1 |
| While nothing else is logged, the leader logs only one entry of departures. A later leaver stayed ready in the ledger, so the referee never took over, but it had no capacity either | Without any free capacity or required audit, the leader selects one coverage audit. That entry lets it log the departure |

Logging each key's departure once would not fix the second row: a key can return and leave again. Logging them all would let a key grow the ledger.

**Tests.** Those about coverage in `tests/audits/test_absent_auditors.py`.
