# Scheduling substitutes

## Problem

A recomputed round waits for its last slot. The first release appointed one substitute at a time,
preferred whoever had filled its own slot first, and doubled the wait after each timeout.

- Six fast but silent substitutes delayed one round by 3 hours, and 30 by 41 hours.
- An appointment from an earlier rollback counted as a live one, so a slot whose host and substitute
  had both left waited for the whole timeout in each round.
- With 3% lost replies, a rollback took twice as long: each round waited a full round length for its
  unluckiest host.

## Options

| Option | Result |
|---|---|
| Cap the doubling wait | Still linear in the number of silent keys |
| Seal at 97% of the roster | Loses honest work |
| Duplicate every slot | Halves the pace when all hosts are equally fast |
| Predict each slot's finish from measured durations (chosen) | |

## Decision

The leader keeps the median of each participant's last five slots. The minimum was rejected on paper:
a header that was pending when its round reopened is accepted after 0 ms, which would make a slow host
the fastest candidate. Idle participants take the slots that are expected last, if they would finish
sooner even at their own timeout. A slot without a live executor doubles its substitutes.

With silent keys that take 1 s and honest hosts that take 60 s, the first honest substitute is
appointed within 1.3 s times log2 of the number of silent keys (`tests/planning/test_substitutes.py`,
6 and 30 keys). A silent key that claims to be slow gets a long timeout, but any idle key that would
finish sooner then joins it.

The durations are in the leader's memory and not in the ledger state, because replay should not depend
on a heuristic. A new leader falls back to `substitute_timeout_seconds` until it has seen a host's slot.
The ledger keeps only the time of each appointment.

## Restarted rounds

A round that restarts before its seal keeps the hosts that it had accepted, and they got substitutes from its opening as in
a recomputed round. It cannot seal before its deadline, so that gained nothing. It also cost twice: the fastest keys
substituted instead of auditing, and when one of them was convicted later, its slots had to be filled again before
that rollback could commit, 0.2 round lengths late. Substitutes now start two of their timeouts before the deadline,
and only for slots that are overdue or expected after it.

With 200 hosts and six hostile keys in the simulator, one seed, substituted slots fell from 64 to 7, and the loss per key from 0.63
to 0.51. Starting 1.5 timeouts before the deadline gave 0.45, which is within the noise of six convictions.

## More hedging did not pay

Nine recomputed rounds per run under a 5% sample, in the simulator, in round lengths:

| Hedged share of the roster | May a hedge be a substitute's second slot? | Mean of each seed |
|---|---|---|
| 5% (kept) | No | 0.78, 0.81 |
| 5% | Yes | 0.80, 0.78 |
| 10% | Yes | 0.77, 0.78 |
| 20% | Yes | 0.75 |

A second slot costs two audits, which outweighs 0.03.
