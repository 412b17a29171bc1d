# Each convicting verdict judged all pending headers again

**Found** as the remainder of [an earlier stall](verdicts-stalled-the-leader.md), by reading. With 20,000 pending headers, each verdict on a fake cost the leader about 100 ms, by that entry's estimate, and its plan waited behind them.

**Fix.** An entry only marks the headers as outdated, and the next plan judges them once. Those of convicted and pardoned keys are still judged at once, because a pardon can precede that plan. Finding them scans the keys.

**Test.** `test_verdict_judges_no_pending_header_of_another_key_before_the_next_plan` counts the judgements. It formerly required them at the verdict, and now at the plan.
