# The history checker rejected a correct `invalid`

**Found by** the simulator, with seed 34007195 and `--feature wrong_cache --check-history`.

**Symptom.** A healthy replica answered an honest auditor's challenge with `invalid`, which the checker allows for no honest request.

**Cause.** Another replica held a wrong `update_digest`, and had listed that header for an audit, as P8 permits. The auditor has no executor's key
to check it with, so it challenged a header that nobody had signed. No retry of that can succeed, so the answer was right. The run
completed, and the seed passed every other check.

**Fix.** The simulator's recorder omits that refusal only if the faulty node gave this header to this client, and its signature really is wrong.
Accepting such a challenge, or refusing a genuine one, still fails.

**Test.** `test_wrong_value_does_no_harm` in `tests/simulation/test_seeds.py`. Later changes shifted that seed's schedule, so it also has seed 49 for this field, which fails without the fix.
