# `submit --sign-again` and key rotations

Found by two independent tests, of keys and of the owner's orders, by models that had not written the code.

**How it showed.** Following the error's advice, `--sign-again` made a replaced replica key valid again and then exited with 1.
It readmitted a removed referee. A rotation whose first order had been applied could never be completed from its file.
`amend keys` claimed to replace every secret, and kept the archive's.

**Cause.** The command signed every order of the file again, applied or not, and submitted them one by one without a look at the ledger.

**Fix** (`owner/ordering/renumbering.py`). It reads the ledger's orders, from the new `GET /v1/applied-orders`, and judges the whole file first.

| Order of the file | Result |
|---|---|
| Its effect holds | Reported, and not signed again |
| A key or referee that a later order replaced or removed | The file is refused |
| A beacon that a later order replaced | Skipped, because the file's key is still needed |
| Any other | Signed again |

The replicas' own refusal of former keys does not cover one case: a key that was never activated. If the node leaked again
before its first rotation was submitted, that key has leaked too. So "later" compares the numbers under which orders were
first signed. My first design compared the ledger's numbers. It would have refused the second of two superseded rotation files,
because the first had meanwhile got a higher number. `owner/original-numbers.bin` keeps the first numbers; without it the
command errs towards refusing, and a new `amend keys` always works.

An independent test then showed that numbers mislead after a restore of `owner/`. A new rotation, signed while no replica answered, had a
lower number than an old one, so its beacon was skipped and the leaked chain stayed active. A secret that is signed with restored
counters is now recorded, and gets its age when the counters next meet the ledger's. That [caused another bug](age-of-restored-rotations.md), and was replaced.

An error after a file's first order now names what was applied. `amend keys` prints what it cannot replace. It words that
conditionally, because only the server's `node.toml` tells whether the node has an archive or its own certificate.

**Test.** `tests/cli/test_order_outcomes.py`.
