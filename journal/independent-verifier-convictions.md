# The independent verifier refused genuine exports

**Found by** an independent test of verification, by a model that had not written the code. Part of it was a documented limit.

**Symptom.** A key was convicted and pardoned, and then another of its old fakes was proved. The ledger did not convict again. The
Node.js verifier did, struck honest work, and failed on every later export. It failed in the same way after a rejected
equivocation, pass, challenge, verdict or pardon.

**Cause.** The published rules derived convictions from the evidence in the ledger. Whether a pass or a challenge took effect
depends on the assignment of audits, which those rules leave out on purpose.

| Option | Result |
|---|---|
| Add the pardon's exemption to the rules | Fixes the symptom, but not rejected evidence |
| Publish the rules of audits too | Makes the second verifier a copy of the whole transition |
| Log each conviction in an entry of its own | Helps no stored ledger |
| List the convictions in the export | Chosen |

**Fix.** `export` writes `convictions.bin`, with the log index of each conviction and pardon. It is a hint that needs no signature:
the verifier still compares the resulting headers with the certificate, and `replay` compares the file with the transition. The
verifier also refuses a revision of the rules that it does not know.

**Cost.** An earlier release's export of such a run verifies only after `export` is repeated.

**Test.** `tests/integration/test_node_verifier_convictions.py` compares every final header of random ledgers with pardons and
rejected evidence. Its first version failed on 4 of 60 ledgers, all of which opened an open round again. No leader does that, so the
test no longer does.
