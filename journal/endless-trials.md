# With a slow referee, a key on probation never returned

**Found by** an independent check of recorded histories, by a model that had not written the code.

**Symptom.** When one execution outlasted a round's way to finality, an honest key had 11 to 16 trials in 60 s and no verdict. With two such keys the referee was never idle, so it never executed a watcher's report.

**Cause.** A trial ended with its round's finality, although it holds no round. The referee cancelled the execution and began the next trial from zero.

**Fix.** Under revision 3 a trial keeps its base's digests beyond finality, and its verdict needs no final slot. If the round accepted the header, the verdict still needs one, or a verdict that finality overtakes would omit the advisory.
The trial ends early only where nobody could finish it: on a base that its round abandoned, after a removal of data, in a complete run, and after 256 round lengths, because the ledger cannot see lost inputs.

A report also no longer needs an idle referee. Once it has had its turn for a round length, it ranks like a hint. Reports still get at most a tenth of the time, which a referee without spare time now takes from its audits.

**Test.** `tests/audits/test_trials.py` and `tests/referee/test_slow_referee.py`. The test of one trial at a time now has a case for each revision.
