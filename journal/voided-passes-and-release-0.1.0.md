# `replay` of 0.1.0 refuses a correct certificate

**Found by** an independent test of upgrades, by a model that had not written the code.

**Symptom.** In an upgraded version 1 run, an auditor and a host that it had passed are convicted. `replay` of 0.1.0 then says that the
ledger contradicts `lineage_reexecuted_count`.

**Cause.** Since 0.2.0 such a pass no longer counts. Release 0.1.0 counts it for good, and compares the numbers for equality.

**No fix exists** that keeps the certificate true. The only number that 0.1.0 accepts says that a contribution was re-executed although only
convicted keys vouch for it, and `fetch --fully-verified` rests on that number. Signing it only for old clients does not help, because
anybody can pass that certificate on. A false refusal is the smaller harm, so the changelog tells verifiers to upgrade.

**Test.** `test_certificate_has_the_count_that_replay_of_0_1_0_requires` is expected to fail. `replay` of this release accepts the certificates of both.
