# `fetch` missed an ancestor's withdrawal after one of its machines was reused

**Found by** an independent test of the clients, by a model that had not written the code.

**Symptom.** Another run of the owner answered at one of an ancestor's three URLs. Although the ancestor's majority served, 11 of 30 fetches accepted its withdrawn lineage,
and listed the ancestor as not checked.

**Cause.** The query took the first reply, and gave up on all URLs if that was of another run.

**Fix.** It names the ancestor's run id, so other runs' URLs are skipped. `init --parent-url` had the same mistake, which made it fail at random.

**Cost.** If the ancestor's other URLs are silent, the command now waits for them, as for any ancestor that has stopped.

**Test.** `test_an_ancestor_is_asked_although_another_run_has_one_of_its_urls` in `tests/owner/test_hand_over.py`.
