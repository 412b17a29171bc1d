# A challenge could wait until its round was final

**Found by** an independent test of audits, by a model that had not written the code, from reading. It was not shown on real processes.

**Cause.** During a [burst of convictions](conviction-bursts.md), challenges wait up to 1 s for the leader's draws. The plan that they wait for can also hold a `Finalize`, so a challenge in the last second of its window could give an advisory instead of a rollback.

**Fix.** A challenge does not wait once its window ends within that second and one round length. It may then invalidate a draw, which the leader repeats.

**Test.** `tests/replica/test_draw_gate.py`. Its first version imitated a header with the wrong shape, and so passed beside code that the simulator crashed at once. It now uses a real header.
