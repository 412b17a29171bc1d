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
