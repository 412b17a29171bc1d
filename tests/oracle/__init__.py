"""A frozen copy of the plain ledger transition, as the reference for the optimized one.

It keeps one object per contribution, where production has a table and compiled rules. After an
intended change of a rule, make the same change in `frozen/`, and add any new column to
`description`. `python -m tests.oracle rollback.py` copies a whole module, which is right only for
one that does not use the table: `diff` shows that.
"""
