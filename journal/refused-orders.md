# Orders that replicas refuse

**Found by** independent tests of recovery and of keys, by models that had not written the code.

| Symptom | Cause | Replicas now refuse |
|---|---|---|
| One `amend add-referee` with port 65537 made every node exit, at every start | Nothing parsed the order before it was logged | A malformed URL, peer address or certificate, and a certificate of another name |
| The only referee could be removed | Only the owner's `urls.toml` was checked | A removal that leaves none of the configured and validly added referees |
| `submit --sign-again` made a leaked replica key valid again | `check_order` knows only the current keys | Any key that the manifest or an earlier order has named |
| `submit --sign-again` readmitted a removed referee | No rule | The index of any removed referee |

The error for an undone order advised `--sign-again` for every kind of order. It no longer does for a key, a beacon chain or
a referee.

The checks are in `server/replica/request_checks.py` and `ledger/order_effects.py`, and not in the transition, which must
still apply such orders in stored ledgers. The leader checks against its applied state, so it takes orders one at a time:
two concurrent removals otherwise both passed.

**Tests.** `tests/replica/test_request_checks.py`.
