# A struck fake was given up while its only holder restarted

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** One member was down while a fake was accepted and struck. A second got an empty disk while the third was down for 15 s. After its return nobody
copied the update, yet all reported `incomplete_final_rounds` 0. The documented replacement of the third member then lost it.

**Cause.** Repair of a non-final round took "a majority lacks it" for "it is lost", and never asked again. Deltas and final rounds already required every member's answer.

**Fix.** Such an update counts as lost only once every member and the archive have answered. Until then repair keeps asking, and the round counts as incomplete.
Holding finality for it was rejected, because one dead member would then stop the run for an update that no checkpoint contains.

**Cost.** One more request to each source per retry interval, while a source is silent and the round is not final.

**Test.** `test_a_struck_fake_is_copied_once_its_only_holder_returns` in `tests/aggregator/test_group_loss_after_rollback.py`. Its case with a return after
finality passed before too, and shows that finality does not wait.
