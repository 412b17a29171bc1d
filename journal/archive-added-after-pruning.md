# A new archive was said to have lost objects

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** Release 0.2.0 pruned rounds without an archive. After the upgrade, a healthy archive was added, and `archive_lost_objects_total` rose to 36.

**Cause.** Only rounds with local updates or sums are queued for the archive. The scrubber found the other rounds' deltas and indexes missing, and counted them before it queued them.

**Fix.** It queues such a round without counting, if the archive has no index of it.

**Failed attempt.** Queuing these rounds at every start also avoided the count, but changed which index the archive got for a round that repair was re-executing meanwhile.

**Cost.** No file says whether 0.2.0 had an archive. If one really loses such a round's index, the round is uploaded again from the result file, but not counted.

**Test.** `test_a_new_archive_has_lost_no_round_that_an_earlier_release_pruned` in `tests/aggregator/test_pruned_sums.py`.
