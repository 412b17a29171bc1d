# Volunteers waited for a successor that a restore had undone

**Found** by an independent test of clients, by a model that had not written the code. The owner discarded a successor and restored
its predecessor from before the hand-over. Every volunteer that had followed waited for the successor, also after a restart.

**Cause.** A volunteer left a successor only if the predecessor named another one. A restored predecessor names none.

**Fix.** While no replica of its run answers, a volunteer asks the other runs that its key has been in, and joins the latest one
that is not complete. `follow_successor` now takes the run that was handed over, which need not be the last one followed.

Deleting the successor's files would have been shorter. But an owner may restore an old run only to serve its checkpoints, and one
outage of the successor would then move the fleet for good. So nothing is saved, and the same rule leads back.

**Cost.** A failing volunteer that has followed a hand-over reads the manifest once more every 10 s. After such a restore, each start
takes 20 s longer.

**Tests.** The three tests about restored and unreachable runs in `tests/client/test_succession.py`.

## The fix missed volunteers that were still waiting

The same test then restored the old run before the successor had ever started. Those volunteers had followed nothing, and waited
in `follow_successor` until a restart. That asked the old run for its latest hand-over, but took "none" for silence. If the old run
answers and has none, the wait now ends, and the volunteer joins it again.
Test: `test_wait_for_a_successor_ends_once_a_restore_has_undone_the_hand_over`.

## The rule did not lead back

An independent test of the fixes, by a model that had not written the code, restored a paused predecessor only to serve its checkpoints. One outage of
the successor then moved the running fleet there for good: a volunteer looked elsewhere only after a failure, and the predecessor always answered. In
any but its last run, a volunteer now asks the later ones every 10 s, and leaves for one that is not complete.

That test also restored a run two hand-overs back and handed it over anew. Only the direct predecessor was asked for a hand-over. Now every
complete ancestor is, while the volunteer's own run does not answer.

Tests: `test_volunteer_returns_from_a_restored_run_once_its_successor_answers` and `test_start_follows_a_new_hand_over_of_an_earlier_ancestor`.
