# One wrong value in the leader made a ledger fail its replay

**Found by** the simulator: seed 5096 with `--feature wrong_cache --check-history`.

**Symptom.** Replay failed for good with "the sample draw of contribution 1 does not follow from the beacon".

**Cause.** A wrong `probation_count` made the leader select a contribution without a draw, so its next `draw` entry said nothing about it. The other
replicas read that as "not sampled". `input_digest` should have rejected the entry. But for a sealed round without a sample it listed all contributions, and
not which of them still awaited their draw.

**Fix.** Under revision 1 it covers both. There is no cost.

**Test.** `test_draw_that_skips_a_contribution_because_of_a_wrong_probation_is_rejected` in `tests/audits/test_sampling.py`.
