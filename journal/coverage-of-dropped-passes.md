# A sampled run stopped after a rollback dropped a pass

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** One key faked round 1, and falsely challenged an unselected slot of round 2, whose host then left. Finality waited for good at `passes`,
with no pending audit and no dispute.

**Cause.** Two rules decide coverage. The referee's pass raised the host's `covered_indexes`. Recomputing round 2 then dropped that contribution,
because no draw had selected it. The planner read `covered_indexes` and saw nothing to audit, while finality looked for the pass itself.

**Fix.** Once `covered_indexes` covers the oldest round, the planner also looks for the passes themselves, and audits the executors that lack one.

Keeping the contribution, or lowering the index, would change a rule of the ledger. That would help neither a version 1 run nor one that has already stopped.

**Cost.** In a sampled run, each plan scans the non-final passes while the oldest round is covered and not yet final.

**Test.** `tests/audits/test_lost_coverage.py`, for both versions, with and without the revision.
