# The ledger assigns participant indexes

## Problem

An invite named its participant index, which the owner's computer chose offline. A restored or copied run directory repeated an index. One of the two
volunteers could not enroll, and `revoke` of one barred the other. Four defences had grown around that: inodes that detect a copy, random jumps of the counter,
copies of the count in the state home and on every replica, and reservations ([history](restored-invite-indexes.md), [concurrency](concurrent-invites.md)).
Three tests still failed by design. The index also selects a host's data, so a Llama run could not jump at all.

## Decision

An invite has 8 random bytes as its id. The ledger gives it the next index at its enrollment, and orders name it by the id. All four defences are deleted.

| Question | Answer | Reason |
|---|---|---|
| A preferred index in the invite, kept if it is free? | No | Scripts would have kept working, but the owner would still record an index that a copy can give to another volunteer |
| Unredeemed invites of earlier releases | A new invite carries `min_index`, the directory's count of invites that name an index | No order is needed, and `invite` stays offline. A successor's inherited indexes are reserved the same way |
| Version 1 runs | The same | No stored ledger has such an invite, so no replay changes. Otherwise every defence would have had to stay |
| A mistyped id | Two bytes of checksum over the owner's key | Revoking an unknown id must succeed, because it may be unredeemed. The owner's key, unlike the run id, is the same in a successor |
| `revoke 7` before anybody has index 7 | The ledger rejects it | An old script would otherwise report success and leave the invite valid. The order states from which index on this holds, so it works offline |
| Inherited invites | Keep id and index | The owner's list of ids stays valid after the parent's servers are gone |
| A new prefix for the token | No | The first version used `rl2_`, so that earlier releases name the upgrade. It broke every script that finds invites by the documented `rl1_` |
| Scripted fleets | Keep invites that name an index | Scenarios address hosts by index before they start |

## What the change broke

An inclusion proof had relied on the owner's signature to bind a key to an index. With an id instead, the holder of any invite could sign a final header
again and claim it. Such a proof now includes the replicas' credit notice. `tests/owner/test_invite_ids.py` builds that forgery.

## Cost

`invite` prints ids instead of indexes, and volunteers need this release. A run directory that is restored from before the upgrade can have too low a
`min_index`. The ledger may then assign the index of an unredeemed earlier invite, whose holder is refused and needs a new one.
