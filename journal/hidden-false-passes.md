# An earlier conviction hid a false pass

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** An auditor passed the fakes of rounds 2 and 4, and then equivocated on purpose. The proof of round 4's fake left its
pass of round 2 standing, so `fetch --round 2 --fully-verified` accepted a checkpoint with a fake.

**Cause.** A key has one conviction at a time, and only the offence `false_pass` voided its passes. A second route, found while
fixing the first: a conviction erased the key's passes of non-final contributions, so equivocating *before* the fake was
challenged hid the false pass as well.

**Fix.** The state records each disproved pass with the signer's latest conviction, which keeps its own offence and slot
because pardons need them. Under [revision 1](ledger-revisions.md), such a conviction voids passes like one for `false_pass`, and
the verdict advances `as_of`. A voided pass stays liable, also after finality. Replicas recount when a pass is disproved;
they used to compare only the list of convicted keys, which does not change here.

**Version 1** has no revision, and needs none for this: with no pardons and no rechecks, the rule changes only a certificate's counts
and `as_of`. It always applies, and replay also accepts the counts that release 0.2.0 certified. Earlier releases refuse the corrected
certificate of such a run.

A version 1 `FinalSlot` must list what release 0.1.0 derives, so it lacks a pass that was voided before its fake became final on another
colluder's pass. That was first left open. The entry need not name it, though: the state now keeps such passes, one item each, also for
the rounds of a version 2 run that became final before the revision.

**Cost.** A fake with a voided pass needs the referee's re-execution, even if a fraud proof comes first.

**Also changed.** One unreadable round no longer blocks the leader's requests to re-execute other rounds, and a wrong record
cannot end that task. It still delays certificates until it is rebuilt from the log, because their counts cover every round.

**Tests.** `test_earlier_conviction_does_not_hide_a_false_pass` and the last test in `tests/audits/test_revision.py`, and the last two of
`tests/replica/test_revision.py`.
