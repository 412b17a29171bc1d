# Twelve known limits had no test, and three statements were inexact

**Found by** a review of the documents, by a model that had not written the code.

**Tests.** Each row of the [known limits](../docs/known-issues.md) now names a strict expected failure. Each new one was run once without its mark, and failed at the intended assertion.
`tests/test_known_issue_tables.py` fails for a row, also of the README, whose test is missing or is not expected to fail. The README's untraced symptoms are its one exception.

- A row with several limits has a test of one. None shows that keys of one machine count as separate operators, or the unrevealed draws and the chosen beacon chain in `replay`.
- Three show only the cause: the referee's share of the audits instead of its delay, a scripted fraud proof instead of one that an earlier release logged, and 8 MiB from a cache instead of 256.

**Documents.** The page on integrity had lost its caveat that the simulator only samples wrong values. The promises stated one pass per contribution where the default has two,
and a wait of 5 s before `queued` where it is up to 9 s. Their other exceptions each have a row and an expected failure, so they describe the product.
