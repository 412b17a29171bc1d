# A paused successor took the volunteers of a restored run

**Found by** an independent test of [an earlier fix](restore-before-hand-over.md), as a lead from reading, by a model that had not written the code.

**Symptom.** On real processes, the owner paused and stopped a successor, and restored its predecessor. When the successor's nodes started again,
both volunteers moved there, and neither run trained.

**Cause.** A volunteer preferred any later run that answered and was not complete.

**Fix.** It does not leave a run that trains for a paused one. A start applies the same rule, or every restart would undo it. Of two paused runs it still
takes the later one, and `resume` in the successor brings it back.

**Cost.** A start in a successor reads one more status. While that run is paused, it also waits 10 s for each earlier run that does not answer.

**Test.** `test_paused_successor_takes_no_volunteer_from_a_restored_run_that_trains`.

## After an outage

A later independent test stopped the restored run for 35 s. Its volunteers moved to the paused successor and never returned, because only
a start applied the rule. A volunteer that finds its run paused now repeats the check for as long as the pause lasts.
The test is `test_volunteer_returns_from_a_paused_successor_after_an_outage_of_the_restored_run`.

## A pause after the restore

Another independent test resumed the restored run first, and paused the successor afterwards. Its running volunteers stayed, because only a failed request started the check.
A poll that reports a pause now does too. The test is `test_pause_of_a_successor_returns_its_volunteer_to_a_restored_run`.
