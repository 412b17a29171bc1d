# A confirmed order became unconfirmed again after a power loss

**Found** as a lead by an independent test of the core, by a model that had not written the code.

**Symptom.** Its file in `owner/` returned. By the code, the next equal command then counts as a repetition: `amend add-referee` would report the earlier referee instead of adding one.

**Cause and fix.** The deletion did not sync the directory. It does now.

**Test.** `test_a_confirmed_order_is_deleted_durably` in `tests/cli/test_order_outcomes.py`.
