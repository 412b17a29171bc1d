# Restoring a dependency let a cheater escape

**Found by** an independent test of the latest fixes, by a model that had not written the code.

**Symptom.** A plug-in's dependency was replaced under a running referee, and the operator restored it as the message asks. In three
of four runs, a fake was then struck as varying, and its host was not convicted. The fix ce16fee had caused this; no release had it.

**Cause.** The referee looked for replaced files only after both trials. If the file returned during the second one, an old and a
new worker differed.

**Fix.** It looks after each trial, so no second trial begins while a replaced file explains the first. This has no other cost.

**Test.** `test_referee_tells_a_varying_slot_from_workers_that_load_other_files`. The finder's case passes on real processes.
