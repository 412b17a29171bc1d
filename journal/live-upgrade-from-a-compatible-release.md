# The live upgrade could not start from 0.4.0

**Found** by an independent test of the servers, by a model that had not written the code. `experiments/live_upgrade.py` ended with `KeyError: 'participant_indexes'`.

**Cause.** It assumed a release whose invites have fixed indexes, and whose volunteers must upgrade. Neither holds for 0.4.0.

**Fix.** It looks up each invite's participant, and restarts the volunteers of a compatible release itself.

**Test.** The script, which needs a built release. From 0.4.0 it passed, with an open dispute, an outage of 11.2 s and 22 replayed rounds. It was not run again from 0.3.0.
