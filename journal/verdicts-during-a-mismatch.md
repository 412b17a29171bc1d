# A referee's wrong installation ended the wait for its verdict

**Found by** an independent test of the latest fixes, by a model that had not written the code, on real processes.

**Symptom.** While the referee failed its self-test, `hand-over --round` built on a fake that an open challenge would have exposed, and `data remove` erased that fake's data.

**Cause.** [The wait](due-rechecks.md) must end in a run of final fakes, where no verdict comes. Replicas recognized such a run by `program_mismatch`, which has repairable causes too.

**Fix.** They use a new problem, `disputed_references`. A referee reports it only if both of these hold:

- It reproduces an open challenge. A referee that fails its self-test executes no case, and one with a wrong dependency reproduces no honest challenger.
- It has tried every final reference without a match. Each attempt now draws the untried ones first. Before, one draw of three fakes ended the wait, although the next brought the verdict.

Exempting every mismatch of the conviction guard, the first idea, would have left the wrong dependency and the unlucky draw.

**A mistake of the first version.** An independent test found that a correct referee without any reference reported it too, from an honest challenge until its next check.
Both commands overtook the verdict in that time. It now needs a real mismatch (`test_lack_of_references_is_never_reported_as_disputed_references`).

**What remains.** A referee and a challenger with the same wrong installation report it too. [Nothing tells that from a run of fakes](final-fakes-as-references.md).

**Cost.** In a run of fakes, the wait lasts one round length per three executors, and needs one honest challenge. Colluders gain nothing: their own challenge of a slot
that read the data, or of round 1, blocked these commands there before.

**Tests.** `test_hand_over_waits_for_the_verdict_of_a_referee_that_fails_its_self_test` in `tests/replica/test_due_rechecks.py`, and the two tests of a hand-over in `tests/referee/test_final_fakes.py`.
