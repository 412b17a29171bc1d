# An application's reply missed an approval that came during the request

**Found by** the history checker, in simulator seeds 61000025 and 61011016.

**Symptom.** A reply said that the key was not enrolled, at a log index after its enrollment. The applicant learned of it one renewal later. With an expired link, the enrolled key got the error of the expiry instead.

**Cause.** Since [a majority of the clocks decides an expiry](link-expiry-by-one-clock.md), the replica waited for its peers between its check of the ledger and its reply.

**Fix.** It asks the clocks first, and then judges the application without a suspension. `enroll_key` already checked again after its wait.

**Test.** `test_key_that_is_approved_during_the_check_of_the_clocks_gets_its_enrollment` in `tests/replica/test_applications.py`.
