"""A frozen copy of the plain ledger transition, as the reference for the optimized one.

After an intended change of a rule or of the state's layout, make the same change in `frozen/`.
`python -m tests.oracle audits/pool.py` copies a whole module, which is right only if none of its
functions has been optimized since: `diff` shows that.
"""
