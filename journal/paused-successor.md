# A paused successor took the volunteers of a restored run

**Found by** an independent test of [an earlier fix](restore-before-hand-over.md), as a lead from reading, by a model that had not written the code.

**Symptom.** On real processes, the owner paused and stopped a successor, and restored its predecessor. When the successor's nodes started again,
both volunteers moved there, and neither run trained.

**Cause.** A volunteer preferred any later run that answered and was not complete.

**Fix.** It does not leave a run that trains for a paused one. A start applies the same rule, or every restart would undo it. Of two paused runs it still
takes the later one, and `resume` in the successor brings it back.

**Cost.** A start in a successor reads one more status. While that run is paused, it also waits 10 s for each earlier run that does not answer.

**Test.** `test_paused_successor_takes_no_volunteer_from_a_restored_run_that_trains`.
