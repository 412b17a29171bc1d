# Mutation testing did not reach the compiled rules

**Found by** a review of the tests, by a model that had not written the code. A mutant replaces a function's Python code, which a compiled rule never runs.

**Fix.** `--interpret-rules` calls each rule's Python function. `NUMBA_DISABLE_JIT` did not work, because the kernels' cache needs a dispatcher. Two differences of the interpreter had to go:
compiled arithmetic widens integers to 64 bits, and NumPy's record has a method `repeat` that hid the field.

**Result.** `passes.py`, `timeouts.py`, `eligibility.py` and `draws.py` have 238 mutants. With 10 s of `tests/audits` and `tests/ledger` for each, and only eight of those files for most of `draws.py`, 188 were killed.
25 of those ended by a timeout on a busy machine, and were not examined. No survivor that was read showed a wrong rule.

`tests/audits/test_compiled_guards.py` now covers guards whose mutants had survived: the host and the substitute of a slot as its auditors, the last round of a pardon, passes and timeouts without an assignment,
late passes, a target of another slot, and a stale or repeated draw of a repeat.

**Still open.** 50 survive, so the command fails for these files. Many are shortcuts, such as the ten of `_is_settled`, or indexes that are missing. Among the others are the referee's share of the audits in a depleted pool,
and the repeats of a key on probation after its first 32 contributions. The other compiled files were not mutated.
