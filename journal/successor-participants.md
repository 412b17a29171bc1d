# What a hand-over dropped of its participants

Found by independent tests of keys, orders and files, by models that had not written the code.

**A probation ended.** A pardoned key's contributions got one audit in the successor instead of two, because an inherited
invite is only an invite.

| Option | Result |
|---|---|
| Drop such keys | They would return with a new invite, also without probation |
| A field in the invite, or another kind of enrollment | Released volunteers and the Node.js verifier could not read it |
| A list in the manifest | It would change the format of every certificate |
| **A new order, `probation`** | Chosen. No stored ledger has one, so it needs no activation |

The successor's nodes do not run when `hand-over` signs these orders, so they travel in `keys/invites.bin` under the lowest
numbers. A replica logs them before it takes an enrollment or any other order, which would supersede them. The owner's
online commands submit them first too, in case the replica that they reach lacks the file.

**A volunteer that was off during two hand-overs was dropped.** The third run inherited only those enrolled in the second.
It now also inherits the second's unclaimed invites, unless they are revoked. `owner/` keeps a copy of that file.

**A replica without `keys/invites.bin` ended volunteers.** It answered `invalid` to each claim, and now answers `unavailable`.

**Tests.** `tests/replica/test_inheritance.py` and `tests/owner/test_hand_over.py`.
