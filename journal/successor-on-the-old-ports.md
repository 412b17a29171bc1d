# A running volunteer did not follow a successor on its run's own ports

**Found** as a lead by an independent test, by a model that had not written the code. `hand-over` refuses the old ports, but an owner can move the
successor there later. On real processes, a volunteer that was suspended during the hand-over then reported another run's certificate for the remaining 70 s of the test.

**Cause.** The volunteer looked for a successor at its own URLs only at its start, after `wrong_node`.

**Fix.** The periodic check does so too, if no poll has succeeded for 10 s. The same script now ends with the volunteer in the successor.

**Cost.** During an outage, each volunteer makes further connection attempts, and one pass of that check takes up to 10 s longer.

**Test.** `test_running_volunteer_follows_a_successor_at_its_run_s_own_urls` in `tests/client/test_succession.py`.

An independent test of this fix found that it missed a volunteer that had seen the hand-over and waited at the order's URLs. That one now also tries
the old URLs, once the old run fails. The test is `test_waiting_volunteer_follows_a_successor_at_the_old_urls`.
