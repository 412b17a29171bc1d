# No scrubber read the copies of a partly copied round

**Found** as a lead by an independent test of the servers, by a model that had not written the code, and reproduced on real processes.
A round had one [copy of an update that read removed data](removed-data-and-archive.md), and the archive had lost its other readers. A flipped bit in that copy
stayed, and the member counted as complete. Nothing else holds such an update, so damage on each member in turn would have lost it.

**Cause.** A round's copies were listed for the scrubber only once all of them existed. That never happens if some are lost, or omitted for lack of space.

**Fix.** Each copy is listed when it is found or written. Damage makes its round due again, whether that was complete, omitted or lost.

**Cost.** A disk without spare space verifies the archive's blocks once more after such damage.

**Test.** `test_a_damaged_copy_is_replaced_although_other_readers_of_its_round_are_lost` in `tests/aggregator/test_last_backups.py`.
