# An amended schedule applied late

**Found by** an independent test of the owner's orders, by a model that had not written the code.

**Symptom.** A conviction had emptied rounds 1 to 7. `peak_rate = 0` was amended after round 13, and rounds 14 to 20 still trained.

**Cause.** The ledger turned "the first round that has not opened" into a step number by assuming that every round is a step.
An empty round is none.

**Rejected.** Counting the non-empty final rounds and all non-final ones, which was the first plan. It is still late if a
non-final round is or becomes empty. By reading, it can also be early: an abandoned commit that a later base rests on has the
step number of its own lineage, so after two emptied rounds the amendment would reach that commit, and replay would derive it
with another rate.

**Fix.** Under [revision 1](ledger-revisions.md), an amendment names a round and no step. Aggregators, replay and the history
checker derive each commit with `LedgerState.list_schedules` of its round, so no later event moves the start. Replay's tasks take
that list when they are submitted; they used to read the latest one when they ran.

**Tests.** `test_amended_schedule_applies_from_the_next_round_after_empty_rounds` in `tests/audits/test_revision.py`, and
`test_aggregators_apply_an_amended_schedule_from_the_next_round` in `tests/replica/test_revision.py`.
