# A key skipped its trial when a round's headers arrived together

**Found** by an independent check of recorded requests, by a model that had not written the code. In two rounds in a row, all headers reached the leader at the deadline. It accepted the fake of a key on probation along with the others, although no referee had tried that key. The fakes were proved later.

**Cause.** A round that lacks `min_contributions` at its deadline takes an untried header. The leader counted only the slots of earlier entries, and not those of the `Accept` that it was building.

**Fix.** The leader considers untried headers only in a plan that accepts no other. If the round still needs one, that costs one more entry.

**Test.** `test_headers_that_arrive_together_at_the_deadline_skip_no_trial`.
