# A host lost every slot at an aggregator that could not reach its group

**Found by** simulator seed 61011099. One aggregator could send nothing to its peers, and one host lost all of its slots for 35 rounds.

**Cause.** The host had been told that the links were full, so its hedge was due only after the seal. The aggregator took the payload, could not relay it, and answered `round_closed` at the seal.
That answer is final, so the host suspected nobody. Only a completed upload ends its belief in full links, so each round went the same way.

**Fix.** A call that is cancelled after a silence already suspects its node. `round_closed` after a silence now counts as such a cancellation, and the next upload goes elsewhere. The seed then passes in 22 virtual seconds.

**Test.** `test_node_that_holds_an_upload_until_the_seal_is_avoided` in `tests/client/test_session.py`.
