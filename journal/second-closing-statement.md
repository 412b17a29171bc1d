# A second closing statement removed a withdrawal

**Found by** an independent test of suspected bugs on real processes, by a model that had not written the code.

**How it showed.** A run was restored twice, once from a backup without a withdrawal. A checkpoint held the first statement, and `verify` exited with 3. With `--closing` of the second it exited with 0.

**Cause.** A verified certificate had room for one statement, so a later one replaced it. Of several `--closing` files of one run, only the first was read, also for an ancestor.

**Fix.** A certificate and its ancestry keep every statement, and unite their advisories and withdrawals. A checkpoint's file already had a list of statements, so no format changes.

**Test.** `test_second_statement_removes_no_withdrawal_of_the_first` in `tests/verify/test_closings.py`.
