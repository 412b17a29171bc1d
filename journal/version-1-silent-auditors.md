# Silent auditors limited a sampled version 1 run to one coverage audit in 40 round lengths

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** The only auditor polled and never answered. Round 1 of 20 hosts was not final after 200 round lengths.

**Cause.** A silent majority stays live, so that the others do not get every audit. With no others, the leader therefore still selected coverage
audits at the silent key's capacity, and each waited for its own takeover.

**Fix.** Once every live auditor is lapsed, and has passed nothing for 40 round lengths since its first lapse, the leader logs them as absent. The referee then
takes all audits at its own capacity. When a lapse ends, the auditors get audits again. No rule of the ledger changes.

**Cost.** An auditor that recovers meanwhile waits for the end of its lapse. A new leader counts the 40 round lengths again, and each audit's own takeover still applies.

**Test.** `test_referee_takes_all_coverage_audits_from_silent_auditors_in_version_1` in `tests/audits/test_absent_auditors.py`.
