# A late archive let a snapshot of all machines fork the run

**Found by** an independent test of the [earlier fix](snapshots-of-all-machines.md), by a model that had not written the code. All nodes started on a snapshot of round 3, the archive had rounds up to 18,
and it was paused for 30 s. Rounds 4 to 15 got second checkpoints.

**Cause.** After 2 s, an aggregator took the archive's silence for consent. Only the wait for volunteers, 5 to 25 s, delayed finality.

## Decision

Two rules conflict here: a failed answer leads to no signature, and no run waits without a bound for an outsider. To the nodes, a snapshot with a silent archive equals a power cut with a silent archive, so no design keeps both.

| Option | Verdict |
|---|---|
| Start no aggregator before the archive answers | It also stops training, reads and orders, and so does any restart during an outage |
| Hold finality whenever a majority of a group has restarted unchecked | A rolling restart during an outage would stop finality, although the replicas know that they are no copies |
| Tell a power cut by its short duration | It needs wall clocks, which a snapshot can restore too |
| After a cold start of all nodes, hold only finality, until the archive answers or the owner orders `continue` | Built first, and withdrawn in review. An unattended run stopped for good, and the simulator passed only once it sent that order |
| **The same, for at most `history_bound` round lengths and at least a minute** | Chosen. Rounds can go on for that long anyway, so a dead archive costs a real run almost no goodput |

## Fix

- Each report says whether the aggregator has yet to check its archive. The leader *confirms* the history once a majority of each group has checked, when it applies `continue`, or at the end of the wait. Until then, finality waits with the code `archive`.
- The confirmation lives only in memory, because a disk would keep it in a snapshot. Replicas pass it on with their process nonces, and aggregators get it with a report's reply. One surviving process proves nothing, so it counts
  only on enough replicas to meet every majority, or on a majority of each group. Restarts of one role or one machine at a time therefore wait for nothing.
- A first start waits too, because a machine image from before it is also a snapshot.
- `/v1/restore` shows the order's nonce as `archive_nonce`. With `nonce`, `restore` would have taken the live ledger for stopped, and closed it.

**Cost.** If the archive is down at a cold start, nothing becomes final for 24 minutes with rounds of 90 s and the default bound. With a prompt archive, nothing waits longer than before.

**What has no fix.** A snapshot whose archive is silent for that whole time still forks the run, as does a wrong `continue`. It also takes orders and commits rounds during the wait.

**Tests.** `tests/aggregator/test_snapshots_of_all_machines.py`, where an outage of 90 s is the expected failure. `test_power_cut_needs_no_order_and_no_archive` allows the new minute: its former 30 s were the very outage in which a snapshot must finalize nothing.
