# A pardoned key kept its final audits

**Found** by an independent check of recorded requests, by a model that had not written the code. Directly after its pardon, a key's duties listed audits of final rounds, although a pardoned key audits only later ones.

**Cause.** Only a reveal replaced the auditor of a final audit. Without one between the conviction and the pardon, the key got its audits back. Its pass could then be the second that ends the audit of a colluder's final fake, and replicas would refuse its challenge.

**Fix.** Under revision 3, a conviction removes the key from its final audits, and the next reveal draws another. Older revisions replay as before.

**Test.** `test_pardon_returns_no_final_audit_from_before_the_conviction`.
