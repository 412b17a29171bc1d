# A replica that had been cut off vouched for a restored ledger

Found by an independent review of the [first fix](lost-and-forked-ledgers.md), by a model that had not written the code.

## How it showed

One replica was cut off and kept running. The others finalized more rounds, and were then restored from a backup while the
aggregators were down. The restored ledger confirmed an enrollment, which putting the latest directories back would lose.

## Cause

"This ledger is no old copy" was one flag per process. It never expired, and any replica passed it to any other. It was only
true of the moment at which the replica had last heard from a quorum. The set of aggregators that had accepted the ledger, and the
exemption of a first start, never expired either.

The report was narrower than the fault. It did not matter whether the backup was older or newer than the partition, or whether the
absent replica was a follower or a frozen leader that needed no election afterwards.

## Fix

The verification now names processes by their nonces. The leader takes requests if the verified processes that follow it intersect
every majority: one of them then took part in each commit, and a restore would have ended it. While that holds, each process that
becomes active is verified too, so a rolling restart needs no aggregator. An aggregator's acceptance counts only until the next
`Rejoin` entry. A first start verifies only the processes that took part in it.

A second path had no check at all. A request that had "already taken effect" was confirmed without a proposal, although a restored
ledger can commit an entry that the genuine one had discarded. That reply now waits for the verification too.

An independent test of this change found that 3 of 5 rolling restarts still lost the verification while the aggregators were down.
`/readyz` answered before the leader had verified the new process, and the operator then stopped the next one. Readiness now waits
for the leader's answer, which takes about one heartbeat. `test_rolling_restart_that_waits_only_for_readiness_needs_no_aggregator` shows it.

## Options that were rejected on paper

- Verifying the nonces of the log's membership entries. A cold start appends them one by one, so after the first, a majority of the
  *listed* processes is still verified although one of them is dead. Only processes that have answered this leader as active count.
- Clearing the flag at each election. A frozen leader continues its term.

## Cost

A replica of three that restarts while another is suspended now needs the aggregators before it takes requests. No round can
commit without them anyway. The liveness reports between replicas have a new field.

## Tests

`test_restored_replicas_take_no_request_on_the_word_of_an_absent_one` (16 variants) and
`test_restored_replicas_confirm_no_retry_of_an_entry_that_the_run_discarded` in `tests/replica/test_failed_mounts.py`. All 17 failed before.
