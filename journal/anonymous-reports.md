# One anonymous report stopped a replica

## Problem

An independent test of the servers' limits, by a model that had not written the code, posted reports under a key of its own to `/v1/related-verdicts`.

| Report | Effect |
|---|---|
| 616 bytes, whose manifest names aggregator 2^53 - 1 | The replica answers nothing, and grows by 280 MB/s |
| 4 MB with 32,000 self-signed orders | The event loop stalls for 4 s, and the leader loses its term |

## Cause

The replica verified the report under the owner key of the sender's own manifest, and only then asked whether that run is related. The verification lists
every aggregator of the manifest, and checks every order.

## Fix

- The run id must be that of a logged ancestor before any signature is checked. That holds for closing statements too.
- A report lists at most 1,024 orders. This also bounds what the replicas of another owner's parent can make the leader's poll cost.
- A manifest with an aggregator index of 4,096 or more does not verify. Orders already had that limit. This covers `replay` and `verify` of a stranger's files.

The limit on orders is no `max_length` of the record, because stored entries must decode as before.

**Tests.** `test_no_signature_of_an_unrelated_or_oversized_submission_is_verified` and `test_manifest_has_a_bounded_number_of_aggregators` in
`tests/replica/test_report_authority.py`.
