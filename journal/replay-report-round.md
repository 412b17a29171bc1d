# `replay` mixed two rounds in one report

**Found by** an independent test of verification, by a model that had not written the code. After `export --round 2`, it named
round 12's checkpoint with round 2's 0 unaudited contributions; round 12 had 15.

**Cause.** The round and digest came from the end of the ledger, and the count from the certificate.

**Fix.** All three come from the certificate. Reporting the last round instead would contradict `export`'s own
message and the limit of `--checkpoint`, and no replica has signed that round's counts.

**Test.** `test_replay_reports_the_certified_round_throughout`. There is no cost.
