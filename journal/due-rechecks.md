# A removal and a hand-over did not wait for rechecks

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** A proof of a fake in round 64 convicted two colluders, which voided their passes of 63 earlier rounds. Round 60 held another fake.

- `data remove` erased the data of that fake before its recheck. It never got an advisory, and `fetch --round 63` exited with 0.
- `hand-over --round 63` succeeded. The advisory came 7 to 16 s later, and `fetch` refused the successor for good.

**Cause.** The ledger holds one batch of at most 64 rechecks, and the leader requests the next when that is done. A removal looked only at the batch.
A hand-over and `init --parent-url` looked only at disputes.

**Fix.** Every replica derives the whole list, which the leader already used. A removal is refused while it names a slot on that list, and `/v1/disputes` has
its earliest round. During the recount after a conviction that is round 1, because the dashboard reads the same endpoint and must not wait.

Reading that check showed the opposite mistake too. A recheck that is logged just after a removal of its data stays in the state, and refused every
later removal. It no longer counts.

Another model's reading found two more cases that a removal overtook, and scripted ledgers reproduced both (`tests/audits/test_removals.py`). A dispute about a convicted
key's abandoned header can outlive its round's finality, [under an earlier leader](dispute-of-abandoned-work.md), and the removal does not list that slot, so no referee could have settled it. A plug-in's
equivocation would have convicted without its trial. Replicas cannot tell what such a slot read, so they now wait for each one from before the exclusion.

A later independent test acted one step earlier, while the challenge of round 8 was still open: `hand-over --round 7` and a removal succeeded, and the verdict then voided the
pass of a fake in round 4. Both now also wait for every pending verdict that can disprove a pass, in whichever round.

That wait had no end in a plug-in's run of [final fakes](final-fakes-as-references.md), as a third independent test showed: no verdict comes, and a hand-over is the remedy. It no longer applies
while every referee [reports such a run](verdicts-during-a-mismatch.md). The owner must then choose the checkpoint without a verdict, as before.
Keeping the wait for removals would block a takedown for good.

**Cost.** After a conviction of colluders, both commands wait for one re-execution per voided contribution, and so need a working referee.

**Tests.** `tests/replica/test_due_rechecks.py`, and `test_a_recheck_of_a_reader_delays_a_removal_and_is_no_case_after_one` in `tests/ledger/test_takedowns.py`.
