# A backlog of 140,000 audits stalled the leader and the referees

**Found** in [a run of 20,000 hosts](faults-among-twenty-thousand-hosts.md), by a model that had not written the code. All auditors paused for 225 s. The referees stalled for up to 2.7 s, and replicas for up to 2.3 s. There were five elections, four of them after the auditors' return.

**Causes.**

- The leader drew auditors for the whole backlog in one entry of 5 MB, which it planned, checked and applied on its event loop. Three such entries were rejected, and each was planned again.
- It logged the timeouts in an entry of 2 MB, and kept their next checks in a dictionary that it rebuilt at each plan.
- A referee built objects for each audit with four timeouts, to find the few that working auditors skip. That took two thirds of its time.

**Fix.** One entry draws or times out at most as many audits as the run has hosts, or 4,096. Audits without an eligible auditor stay unassigned, so the next batch skips them; otherwise they could fill every batch. The two scans use the table's columns.
No rule changed, and a run with a smaller backlog logs the same entries.

| CPU seconds on a scripted ledger with 140,000 audits and 2,000 auditors, one run each | Before | After |
|---|---|---|
| Planning and applying the largest draw | 0.90 | 0.18 |
| The longest plan while the backlog is overdue | 0.81 | 0.42 with batches alone; at most 0.28 with the columns |

That ledger had too few timeouts to time the referee's scan, so the test counts its lines. The old and the new scan agreed in all 26 non-empty results of the referee's and the audits' tests.

**Cost.** With 20,000 hosts, that backlog now needs seven draws, about 6 s, and seven rounds of timeouts, about 35 s, both by calculation. The fix has not run on real processes at that size.

**Tests.** `tests/audits/test_backlog_batches.py`.
