# `loadtest` failed in a run with retention

**Found by** an independent test of the operator's tools, by a model that had not written the code. The command
ended with "No such file or directory" after the whole load, and checked no history.

**Cause.** The inspection of recovered nodes, the single-process comparison, the check of `not_found` and the count of
replayed updates all assumed that the servers have every round's updates.

**Fix.** For a pruned round, a node must serve bytes that give the committed sum, and the comparison executes the slots.
`not_found` is accepted only for a fully audited round that the scenario's `retention_rounds` covers. The comparison
stops at a pruned round with a final fake, which nothing restores; replay still derives that round from its sum.

**Test.** `tests/integration/test_retention_loadtest.py`. There is no cost.
