# `fetch` accepted a withdrawn lineage over a slow link

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced on real processes. With the parent's replies delayed by 1.2 s,
`fetch` refused the successor's checkpoint. With 2.5 s it exited with 0, and listed the ancestors as not checked. No retry would have helped.

**Cause.** An ancestor got 2 s, because its servers are often gone for good. That also limited each request. The query for exclusions had the same limit, so
`init --from` accepted excluded data.

**Fix.** Ancestors get the 15 s of every other read. A longer limit for requests alone would not do: one stopped replica refuses connections at once, which starts
the time for retries while the slow ones have yet to answer.

**Cost.** Each query of an ancestor that is gone takes 15 s instead of 2 s.

**Test.** `test_an_ancestor_on_a_slow_link_is_checked` in `tests/owner/test_hand_over.py`.
