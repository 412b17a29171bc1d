# `amend keys` admitted a referee whose order was refused

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** `amend add-referee` was refused. After the next `amend keys`, that referee logged a conviction, although `status` and `remove-referee` did not know it.

**Cause.** The run directory lists every referee that it has created, a rotation copies that list to all nodes, and nodes accepted every listed key.

**Fix** (`server/membership.py`). A node accepts a referee that its `node.toml` has no URL for only once the ledger has added it.
Leaving such referees out of the rotation would not do: it works offline, so it cannot tell a refused order from one that was submitted elsewhere.

**Test.** `test_rotation_admits_no_referee_whose_order_is_not_in_the_ledger` in `tests/owner/test_key_generations.py`.
