# A balance put two members of a group on one machine

**Found by** an independent test of storage, by a model that had not written the code.

**Symptom.** A stripe planned from (3, 0, 1) to (5, 4, 1) passed through (5, 0, 1), where 5 and 0 shared a machine. The loss of that machine stopped the run.

**Cause.** The planner checked its moves in the order in which it chose them, from the last plan. The ledger replaces the lowest position first, from the present members.

**Fix.** The planner rebuilds the present groups and moves from the ledger's reads, and steps each candidate through the ledger's sequence. The ledger admits newcomers in the order in which the plan lists them,
so the planner tries their permutations, and drops the candidate only if each has a step that loses a machine. A change of the ledger's sequence would have needed a revision, and the machines in its state.

**Cost.** At most 120 permutations per candidate for a group of five, and usually one.

**Test.** `tests/owner/test_stripe_plans.py` applies the plans with the ledger's own transitions, including 900 random sequences of eight plans that replace unfinished ones.
