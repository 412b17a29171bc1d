# An added referee could not move, and `plan` accepted edits that the run ignores

Found by an independent test of the operator's tools, by a model that had not written the code.

**A moved referee.** After the documented change of a machine's name, no node reached a referee that `amend add-referee` had
created. Its addresses were only in its own `node.toml` and in the order, so the other nodes' files had nothing to edit, and they
used the order's address for good. `amend certificate`, a step of that procedure, now copies the referee's addresses into each
`node.toml` that lacks them. A node's files take precedence over the order. Writing them at `add-referee` would not have helped
the runs that already have such a referee.

**`plan`.** It compared only some fixed settings with the manifest. It now also compares `seed`, `norm_cap`, `rate_shift`,
`error_feedback` and `weight_decay`.

**Tests.** `tests/cli/test_order_outcomes.py` and `tests/owner/test_signed_settings.py`.
