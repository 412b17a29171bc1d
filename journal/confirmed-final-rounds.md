# One replica's wrong history stayed in a healthy aggregator

**Found** by the simulator with one wrong value. The first fix compared only the latest final round with the aggregator's own state.

**Cause.** For an earlier round, the aggregator cached the reply of one replica. It then answered repeated uploads from that, and could
write its commit into a result file.

**Fix.** `LedgerView.read_confirmed` asks replicas until two give the same commit and headers. A run with one replica has no second opinion.

The first version asked in sequence. A review by a model that had not written it measured 57 s instead of 5 s for a replacement's 120 rounds while one
follower was silent. Two replicas are now asked at once, a further one after 250 ms, and the pair that agreed last comes first.

**Test.** `tests/aggregator/test_final_round_reads.py`. **Cost.** Two reads instead of one for each older round, as when a replacement copies them.
