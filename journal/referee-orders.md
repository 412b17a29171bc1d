# The owner's files and the ledger disagreed about referees

Found by independent tests of recovery and of orders, by models that had not written the code.

**How it showed.** `amend add-referee` computed port 65536, and its order ended every node. With `--output`, both referee
commands edited `urls.toml`, so the only referee could be removed, or a real one could not. Neither could one whose addition had
lost its reply. After a restore of `owner/`, `--output` reused an order number.

**Cause.** `urls.toml` served as the list of referees, and was written whether or not the order reached the ledger. Only an
explicit `--port` was checked. Only `invite` asked the ledger after a restore.

**Fix.**

- `remove-referee` takes the referees from the cluster and its orders. `urls.toml` changes only after a confirmed order, also through `submit`.
- `add-referee` no longer writes the existing nodes' `peers.pem`, through which a restarted node accepted a referee without any order.
- It checks the port first, and a repeat after an unknown outcome sends the same referee's order.
- `add-referee`, `keys` and `beacon` check the counters and the output's directory before they write a key.
- Every `--output` asks the ledger for the used numbers after a restore, or warns if no replica answers.

**Test.** `tests/cli/test_order_outcomes.py`.
