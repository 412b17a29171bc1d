# A varying slot stopped a version 1 run for good

**Found by** a comparison of the documents with the requirements, by a model that had not written the code. It was a documented limit.

**Symptom.** A plug-in's result varied on one slot. The referee rightly convicted nobody, so the dispute stayed open, and no later round became final.

**Cause.** The transition rejected `variation` in version 1, so that release 0.1.0 could replay every such run.

**Fix.** It applies there too: the slot leaves its round, and the later rounds are recomputed. No activation precedes it. No release has logged that
command in version 1, so every stored ledger replays as before. An activation at the upgrade would instead end 0.1.0's replay of every version 1 run.

**Cost.** Earlier releases cannot export or replay a version 1 run past that entry. Such a run used to end there.

**Test.** `test_varying_slot_is_struck_and_reported` in `tests/referee/test_mistakes.py`, for both versions.

## Two relatives

An independent test of the rules, by a model that had not written the code, read both. A test then showed each.

- The referee takes an audit that two auditors have skipped. With only two, version 1 passes it back and forth at each timeout, so the current one never
  counted as late, and each reassignment cancelled the referee's trial. It now counts once every live auditor has had the audit. The last test of
  `tests/audits/test_version1.py` shows that.
- The Node.js verifier added a header that the ledger skipped because a `variation` had just removed its host, and so refused a valid export. It now has that
  rule. Test: `test_header_that_a_variation_overtook_is_not_final`.
