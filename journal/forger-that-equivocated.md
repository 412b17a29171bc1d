# A scripted forger equivocated by accident

**Found** by the attack `false_results` in `tests/adversary/test_attacks.py`, after an unrelated change had shifted its timing.
A forger was convicted for an equivocation instead of its false operation.

**Cause.** It remembered only its latest fake per host. When a rollback reopened an earlier round, it signed new noise for that slot.

**Fix.** It remembers its fake of every slot. The test's assertions are unchanged.
