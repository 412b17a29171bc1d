# Genuine checkpoints were refused, or called diverged

**Found by** independent tests of verification, recovery and orders, by models that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| A card of Python 3.11 failed on 3.13 | `str.isprintable` follows the interpreter's Unicode tables | The comparison escapes every non-ASCII character on both sides |
| "May have diverged" for an early round | Its loss was compared with a later, better one | Only an earlier best counts. `verify` still accepts the sentence in a card of 0.2.0 |
| 0.1.0 called a fetched checkpoint malformed | A new tag under format version 1 | An attested checkpoint of a version 1 run has version 2, which 0.1.0 names |

`replay` of 0.1.0 refuses an upgraded version 1 run once a conviction has voided passes. The certificate is right and
that release cannot be changed. Signing the old counts again would let `--fully-verified` accept a fake, so the
changelog gives the upgrade step.

**Tests.** The last four of `tests/verify/test_reported_advisories.py`.

**Cost.** `verify` of 0.2.0 refuses the new card of an early round, and a checkpoint of version 2.
