# An amendment shortened the challenge window of committed rounds

**Found by** an independent check of recorded histories, by a model that had not written the code.

**Symptom.** A round committed under a window of 40 s. After `amend timing` to 3 s it became final 3.3 s after its commit, and a fake that was challenged 10 s after the commit stayed final.

**Cause.** A round stored its deadline and its audit policy, but not its window. Finality, and four places that plan for it, added the latest amended window to the time of the commit. The history checker had the same rule.

**Fix.** A round stores the longer of the windows at its first opening and at its commit. Under revision 3, `LedgerState.get_window_ms` returns the longer of that and the present one, and all five places call it.

| Option | Result |
|---|---|
| The leader withholds `finalize`, without a revision | Impossible: the state's orders have no times |
| Only the window at the opening | A longer window would no longer apply at once, and status announces the one at the commit |
| The longest window since the opening | A mistyped window would hold every non-final round, also after its correction |

**Cost.** A shorter window takes effect only after the rounds that have opened. A round that opens or commits under a mistyped long window keeps it.

**Test.** `tests/ledger/test_amended_terms.py`, over all orders of a short and a long window, also against the frozen transition and the checker.
