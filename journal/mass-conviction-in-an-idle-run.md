# A faulty referee convicted every key once all rounds were final

**Found by** a model's reading of [an earlier fix](suspected-fakes-without-references.md), and reproduced with simulated nodes only: the referee must compute wrongly and pass its self-test.

**Symptom.** In an ended run of a built-in program, one verdict voided the only auditor's passes. The faulty referee failed every recheck, and convicted all nine keys.
Its check before a mass conviction should have stopped it at four.

**Cause.** Without a non-final round, as in an ended or paused run, the lack of references passed that check. The exemption was meant for suspected fakes that had no other way to a reference.

**Fix.** It is gone. In that state, each attempt also tries three executors of a random final round, audited or not. For a built-in program, any signed result suffices.

**Cost.** If every final contribution is a fake, a correct referee sees what a faulty one sees. Its mass conviction then waits for one `audit --round`, and `program_mismatch` says so.
An independent test met that wait on real processes, after a restart of the referee: 3 of 16 advisories until another challenge. The last test of `test_voided_references.py` is its expected failure.

**Tests.** `test_built_in_referee_tests_itself_although_every_round_is_final` in `tests/referee/test_voided_references.py`. The test of the exemption became
`test_built_in_referee_of_a_complete_run_of_fakes_needs_one_challenge`.
