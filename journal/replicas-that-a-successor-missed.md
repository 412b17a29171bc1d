# A successor lost its parent when all known replicas were replaced

## Problem

This was a known issue, found by reading the code. A run learns a related run's added replicas from its reports. If all known ones are removed while it is down or cut off,
it never hears from that run again. Convicted keys then keep contributing, and its certificates lack later advisories. `fetch` still asks the ancestor itself.

## Fix

A parent's leader already calls its successor every second. Once it has added voters, it also submits its own report there, and again after each change. The report lists the owner's orders with their URLs,
so the successor's polls resume.

The proposed fix was to ask the related run's aggregators for its node orders, as volunteers do. A replica contacts only URLs that its owner has signed, and no manifest or hand-over names an aggregator.
URLs that it kept in memory would be gone after the outage that causes the problem.

## What remains

| Case | Why it is open |
|---|---|
| Neither run can reach the other's known replicas | Nobody has an address. Submitting the parent's `/v1/verdicts` report to the successor by hand repairs it |
| The parent has verdicts, and the successor has never heard from it | A submitted report can precede a pardon, so it waits for a polled one or a closing statement |
| A parent misses the changes of its successor | It takes no submitted report of a descendant. The successor's certificates then count the false passers themselves, so `--fully-verified` refuses |
| An ancestor of another owner moves | Following a stranger's URLs would let it direct requests into the servers' network |

**Tests.** `test_successor_learns_the_replicas_that_it_has_missed` in `tests/replica/test_voter_changes.py`, and the expected failure after it.
