# A round became final while the repeat that exposed a colluder was in dispute

**Found** by simulator seed 9, after an unrelated change had shifted its timing. A colluder passed a fake, a rollback abandoned that
fake's base, and its host was convicted for another header. The repeat then challenged the first fake, and the round became final
before the verdict. Had the colluder also been a host of that round, its conviction could no longer have struck its contribution.

**Cause.** A challenge turns a required audit into a dispute, and a dispute holds only rounds in which its accused takes part.
The conviction had removed the accused from the round.

**Fix.** The leader logs no `Finalize`, and in version 2 no reveal, while an abandoned contribution of the round is in dispute.
The transition is unchanged, so stored ledgers replay as before. At first, `status` then named the withheld reveal; it now names the dispute.

**Cost.** Such a round waits for one more verdict.

**Test.** `tests/audits/test_abandoned_disputes.py`, which fails for both ledger versions without the fix.
