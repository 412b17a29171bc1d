# Refused orders that applied, and applied orders that failed

Found by an independent test of the owner's orders under network faults, by a model that had not written the code.

**How it showed.** A `pardon` exited with "try again later", and took effect 4 s afterwards: its first copy had been delayed,
and the hedged copy was refused. After lost replies, `withdraw` reported a plain failure, and repeating it left two permanent notices.

**Cause.** A refusal consumes no order number, so a signed order stays valid. And each command signed a new order, without a
record of an earlier one whose outcome it had not learned.

**Fix** (`owner/ordering/orders.py`).

- If a refusal follows more than one attempt, the command logs an empty `reinstate`, which supersedes the order, and submits
  the order once more. That succeeds only if a late copy got in first, so the answer is final either way.
- A plain `submit` has no key for that, and reports the outcome as unknown.
- An order stays in `owner/unconfirmed-*.order` until its outcome is known. A command with an equal action sends that order first.

| Rejected option | Why |
|---|---|
| Answer `unavailable` to temporary refusals | The order would still apply after the command's timeout, and the owner would wait for every refusal |
| Wait for every attempt in flight | A request that timed out can still arrive |
| Skip any order whose action the ledger already holds | A delayed copy can arrive between the look-up and the new order. A second `resume` also has an effect: it resets the divergence check |

**Cost.** A refusal after a retry takes one more ledger entry, which supersedes unsubmitted order files as a success would.

**Test.** `tests/cli/test_order_outcomes.py`.
