# A lapsed volunteer that returns alone

**Found by** two independent tests, of the ledger's rules and of recorded histories, by models that had not written the code.

**Symptom.** Volunteers A and B take turns. A misses an audit and lapses, B leaves, and A returns. A commits 8 rounds, and
no round becomes final: the run stayed at `backlog_bound` for 90 round lengths with an idle referee.

**Cause.** Only a pass restores a lapsed key, and A may audit none of its own work, so it gets no probe. With no ready key,
`needs_referee` asked whether any *enrolled* auditor may audit. The absent B may.

**Fix.** While at least an eighth of the recent fleet is online, `needs_referee` asks only the online keys. That also covers
the keys of one operator and a pardoned key. The transition never calls this function, so stored ledgers are unaffected.
Asking the online keys in every case would send a large fleet's audits to the referee during a short outage.

**Test.** `test_referee_audits_a_lapsed_volunteer_that_returns_alone` in `tests/audits/test_absent_auditors.py`.
