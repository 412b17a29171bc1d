# `hand-over` ended the run and then refused

Found by five independent tests, of orders, models, volunteers, the lifecycle and earlier leads, by models that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| The run ended, and then the command refused a withdrawn last round, a plug-in, or an empty licence file | The manifest was built and tried after the order. Only the latest final round's withdrawals were read | The manifest is built with a placeholder checkpoint, decoded and tried first. All withdrawals are compared with the rounds that can be last |
| After such a refusal no successor could ever be made | The last round was the only possible parent | `--round N` takes an earlier one, with the participants but without the optimizer state, which aggregators keep only for the last |
| It built on a fake whose challenge was open | It read advisories, not disputes | It refuses before the end, and waits after it. `init --from --parent-url` refuses too |
| An exclusion during the wait was dropped | The check ran once, before the order | Every check runs again after the downloads |
| The successor had a schedule that the ledger had refused | The draft copied the old `run.toml` | The draft applies the ledger's orders to the manifest. It records the last order, and a later amendment of a value that the owner has not edited is refused |
| A Llama continued with another tokenizer and RoPE base | `model.source` was read again | The signed files are downloaded into `parent-model/` |
| It hung on a replica that was cut off | `fetch_status` ignored `is_serving` | Fixed in the reader |

For a stale draft I considered rewriting the file with the new values. That would drop the owner's comments, and sign something
that the owner had not seen. Comparing with the ledger alone cannot tell a stale value from a deliberate change, hence the order number.

**Cost.** `--draft` needs a running cluster, of this release if the run has any order.

**Not covered.** The referee's rechecks after an auditor's conviction are not visible to a reader, so the command cannot wait for
them. An advisory that they produce still reaches the successor's users, through its ancestry.

**Tests.** `tests/owner/test_hand_over.py`; for the Llama, `tests/integration/llama/test_run.py` and `test_creation.py`.
