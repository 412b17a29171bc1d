# A snapshot of all machines forked rounds that the archive held

## Problem

This was a known issue. An independent test on real processes, by a model that had not written the code, started all nodes on a block-level copy of their volume from
round 4, while the archive had rounds up to 16. With new volunteers, rounds 5 and 6 became final with other weights, and `fetch` exited with 0.

## Cause

To the nodes, a snapshot equals a power cut. Two outside parties know better, and both were heard too late:

- An aggregator asked the archive only if neither it nor the ledger had a final round. Otherwise it noticed the fork when it archived the forked round.
- A volunteer presents its certificate after its next retry, up to 2 s later. A round whose window had passed could become final at once.

## Fix

- At each start, an aggregator asks the archive for the round after the ledger's last final one, and then passes a read barrier. If the archive is silent for 2 s, the node
  starts and keeps asking. Each attempt has a timeout: without one, a request that hung since before the archive's return outlasted the wait below.
- An aggregator that finds such a round reports nothing, so no round commits or becomes final. It still serves reads, because `restore` takes weights from such nodes.
- Until an aggregator with an archive has passed that check, its anchor does not verify the ledger. After a cold start, the ledger therefore takes no order, not even `continue`.
- A replica finalizes nothing for one round length of ledger time after it first serves, but for 5 to 25 s. A running volunteer is back by then, and the first version, without the upper limit, made rounds of 240 s wait that long. The first start of a run is exempt.

| Rejected option | Reason |
|---|---|
| Wait for the archive, the witnesses or a share of the keys | Their outage would stop a healthy run, and colluders can withhold answers |
| Log a permanent hold for the archive's round | The documented way to abandon the archived history would end |
| Wait only after a start of a majority | Replicas would have to exchange their ages. The leader's own age is enough |

**Cost.** After a power cut, finality lags by that wait once. So it does if a replica leads within a round length of its restart. Rounds go on meanwhile, up to
`backlog_bound`. Each start reads up to two small objects per stripe.

## What has no fix

- If no archive and no running volunteer knows a later round, every reachable byte equals that after a power cut. Any rule that stopped the snapshot would stop each power cut.
- An archive that knows better but is silent for longer than the wait above does not prevent the fork. An independent test of this fix, by a model that had not written the code, paused it for 30 s,
  and rounds 4 to 15 got second checkpoints. To the nodes, that equals a power cut during an outage of the archive, which must not delay rounds (`test_power_cut_needs_no_order_and_no_archive`).
  Withholding finality until the archive answers or the owner orders `continue` would close it, at the price of that promise. That was [built later](late-archive-after-a-cold-start.md).
  The same test showed that a late answer about one round proved nothing, because a snapshot finalizes the rounds that it had committed with the same results. The check now follows the archive to its last round,
  so the second history stops when the archive returns. Before, `test_late_archive_contradicts_although_the_first_round_agrees` went from round 2 to round 36. The test's script was not run again.
- A version 1 run then repeats the draws that the lost history revealed. Waiting for `amend beacon` after a cold start would make every power cut wait for the owner.
  Version 1 has no entry by which a leader could renew the chain itself.
- A snapshot of a machine from before a change of the voters has no floor. A copy of the floor on the aggregators adds nothing. Current aggregators already refuse
  the old ledger through their anchors, and restored ones would have lost the floor too.
- Until a volunteer's certificate arrives, the replicas still attest their old final rounds as current. Those checkpoints are genuine, but can lack a later advisory.

**Tests.** `tests/aggregator/test_snapshots_of_all_machines.py` and `test_cold_start_finalizes_nothing_before_a_volunteer_can_present` in `tests/replica/test_restores.py`.
The simulator's `restore_backup` now gives the restored cluster a copy of the archive, and requires that it finalizes nothing if the archive or a volunteer knows a later round.
`tests/aggregator/test_snapshots_of_all_machines.py` also has the expected failure for a snapshot that nobody can expose.
