# An old credit notice hid a conviction

**Found by** the fix of [unsigned answers](unsigned-answers.md), as its remainder.

**How it showed.** A proxy repeated a cosigned credit notice from before a conviction. Until another round became final, `proof --credit` exited with 0 and showed a key in good standing. In a paused or ended run, that lasts.

**Cause.** The notice has no nonce, and the reader compared only its final round with a fresh ledger notice.

**Fix.** The request for that ledger notice can name a participant, and the notice then holds its credit. The reader requires the stored notice to equal it, or to count a later round, which makes it younger than the nonce.
A notice without the request has the same bytes as before, because a named record omits its defaults.

| Rejected option | Why |
|---|---|
| A nonce in the credit notice | Stored proofs hold that positional record |
| Read the entries since the last final round | Whether an entry convicts depends on the whole state |
| Accept a notice without the credit, for servers of 0.4.0 | A proxy could drop the parameter from the request |

**Cost.** No further request. Against servers of 0.4.0, `proof --credit` needs `--skip-freshness`. A conviction between the two requests gives status 5, and a repeat succeeds.

**Tests.** The last two of `tests/verify/test_ledger_notices.py`. The first was an expected failure.
