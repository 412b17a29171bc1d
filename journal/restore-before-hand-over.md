# Volunteers waited for a successor that a restore had undone

**Found** by an independent test of clients, by a model that had not written the code. The owner discarded a successor and restored
its predecessor from before the hand-over. Every volunteer that had followed waited for the successor, also after a restart.

**Cause.** A volunteer left a successor only if the predecessor named another one. A restored predecessor names none.

**Fix.** While no replica of its run answers, a volunteer asks the other runs that its key has been in, and joins the latest one
that is not complete. `follow_successor` now takes the run that was handed over, which need not be the last one followed.

Deleting the successor's files would have been shorter. But an owner may restore an old run only to serve its checkpoints, and one
outage of the successor would then move the fleet for good. So nothing is saved, and the same rule leads back.

**Cost.** A failing volunteer that has followed a hand-over reads the manifest once more every 10 s. After such a restore, each start
takes 20 s longer. While both runs answer, a volunteer stays in the one that it is in.

**Tests.** The three tests about restored and unreachable runs in `tests/client/test_succession.py`.

## The fix missed volunteers that were still waiting

The same test then restored the old run before the successor had ever started. Those volunteers had followed nothing, and waited
in `follow_successor` until a restart. That asked the old run for its latest hand-over, but took "none" for silence. If the old run
answers and has none, the wait now ends, and the volunteer joins it again.
Test: `test_wait_for_a_successor_ends_once_a_restore_has_undone_the_hand_over`.
