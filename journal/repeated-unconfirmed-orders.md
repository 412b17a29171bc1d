# Two faults of a command that repeats an unconfirmed order

**Found by** an independent test of the operator's tools, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, the prescribed `pause` superseded no lost order | The backup held an [unconfirmed](order-outcomes.md) `pause`, which the command sent with its old number | It then also logs an empty `reinstate` with a new number. A restore can leave no trace, so it always does |
| A `pardon`, repeated after a lost reply, also pardoned the key's next conviction | Replicas refuse an order that was applied and undone. The command took that for "not applied", and signed a new one | It looks the order up in the ledger, and fails once with that explanation. The same holds for a `resume` that a divergence has undone |

If the owner's own later order has undone it, as in `pause`, `resume`, `pause`, the command still signs a new one: that is no retry.

A later independent test found that a repeated `submit --sign-again` kept its unconfirmed order, so that the next `amend add-referee` added nobody. It now deletes
that file (`test_repeated_signing_leaves_no_unconfirmed_order`).

**Cost.** One more ledger entry per repeated command.

**Tests.** `test_repeated_command_supersedes_earlier_files_as_a_new_one_does` and `test_repeated_command_applies_again_only_what_the_owner_has_undone` in `tests/cli/test_order_outcomes.py`.
