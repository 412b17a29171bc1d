# A hand-over could build on a fake that a repair had found

**Found by** a model's reading, and reproduced with simulated nodes.

**Symptom.** In a plug-in's run of fakes, a repair had found the fake of round 2, and an auditor challenged round 3. Round 2 then counted as undisputed.

**Cause.** [`disputed_references`](verdicts-during-a-mismatch.md) ends the wait for verdicts that can void passes, which was the only wait of a hand-over for suspected fakes.
`data remove` was not affected: it checks the rechecks of its own readers separately.

**Fix.** The round of every logged recheck is disputed, like that of an open challenge. The owner continues from an earlier one.

**Test.** `test_disputed_references_permit_no_hand_over_from_a_suspected_fake` in `tests/referee/test_voided_references.py`.
