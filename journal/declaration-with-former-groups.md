# `declare-lost` waited for a removed aggregator

## Problem

An independent test of the replicas, by a model that had not written the code, replaced one aggregator, cut the power, and left one machine off.
`declare-lost` then failed for good, although two of the group's three members ran.

## Cause

The replica waits until a majority of each group has shown its position, and took the groups from its state. Without a quorum it applies nothing beyond its snapshot,
which can be 1,000 entries old. It therefore waited for two of the former members, of which one was removed and one was lost.

## Fix

A replica that has no commit 3 s after its start applies its log to a copy of the state, up to `log/anchor`. All checks of the ledger's identity use those groups until
the real state has caught up (`server/ledger_identity/anchored_groups.py`).

| Rejected option | Reason |
|---|---|
| Start with the anchor as the commit index | A replica that followed an abandoned history discards entries before its anchor, and the core treats that as lost data |
| Apply the whole log | An uncommitted move would let a majority of the wrong group answer |
| Write a snapshot after each move | An upgrade discards the snapshot |

The anchor is up to 2 s old. The former member is still running if the power fails that soon after its move.

**Test.** `test_declaration_uses_the_groups_after_the_last_snapshot` in `tests/replica/test_lost_replicas.py`.
