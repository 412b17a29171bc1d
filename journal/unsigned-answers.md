# Old replies passed for current ones

**Found by** an independent test of verification, by a model that had not written the code.

Each case used a proxy that repeats old replies, forwards every request with a nonce, and holds no key.

| How it showed | Cause | Fix |
|---|---|---|
| `watch --once` exited with 0 after 3 of 15 final rounds, and missed an advisory. A running watcher called itself current | An unsigned reply with entries said where the ledger ends | A notice with the watcher's nonce fixes the end first, and the entries must reach it |
| `fetch` returned the old run's checkpoint although the successor had five final rounds | An old 404 of the successor's first certificate | The successor's notice says whether it has a final round |
| `verify --url` rejected a true conviction proof | An old 404, and an old credit notice, outweighed the file | Only another key refutes a proof. A missing conviction gives 5, and both notices need the present replica keys |
| After a restore, `verify --url` reported newer advisories as checked, and missed a withdrawal in the successor's ledger. Before the successor's first round, that needed no proxy | It took a restored run's closing statement for complete, and read the successor's certificate without a nonce | Only a retired run's statement counts as complete. The successor attests its first certificate, or until then the reader applies its short ledger up to a signed end |

The last fix also gives `verify --url` the successor's statements of earlier ancestors. Before, it failed without `--closing` once a retired ancestor's servers were off.

Two remainders were fixed later: [a stale credit](stale-credit-notice.md) and [the lost withdrawal of an earlier round](lost-withdrawal-of-an-earlier-round.md).

**Cost.** A watcher that has caught up still makes one signed request per poll. While it catches up, it makes two per 4 MiB of entries instead of one.

**Tests.** `tests/verify/test_exit_statuses.py`, `test_withheld_entries_are_not_the_end_of_the_ledger`, `test_old_replies_refute_no_conviction_and_prove_no_credit`,
`test_fetch_of_a_restored_run_needs_its_successor` and `test_successor_supplies_the_statement_of_an_earlier_ancestor`.
