# A lost group never recovered if the run once had a rollback (N42, N43, K22)

**Found** by an independent test of storage, by a model that had not written the code.

## Abandoned commits (N42)

A selective rollback keeps later rounds on abandoned bases. After the loss of every disk, the referee needed those weights, but
nothing derived an abandoned delta again, and the group stopped at that round.

`AbandonedCommitRepairer` now has the correct struck updates re-executed, adds them to the round's updates that were accepted before
the abandoned seal, and steps the optimizer from that commit's parent. The ledger's digests verify the result. A commit that summed a lost
fake, or an update that the ledger has dropped, is logged once. Requiring every abandoned delta would deadlock on those.

With an archive, a second cause had the same effect. The keeper preferred the rounds after the derived one. About 16 of them always
failed and were due again, so it never completed an earlier round, which alone fetches the abandoned deltas. It now takes the next round to
derive and those that were just derived, and then the one whose failure is oldest.

**Tests.** `tests/aggregator/test_group_loss_after_rollback.py`.

## Two lost fakes (N43)

A member remembered one fake that re-execution cannot restore, so two evicted each other. On a run that had ended, the referee
executed 40 slots per second and the ledger grew without end. Members now remember all of them, and read the ledger's advisories after a
restart. They look for a returned copy once per scrub interval. **Test.** `test_lost_fakes_are_reported_and_cost_no_further_executions`.

## The paced referee (K22)

`group-loss.toml` had timed out with referees at the hosts' pace, and was given instant ones. That was no hang: ten rounds of 550
executions at 0.3 s are 1,650 s of work, against a stall timeout of 90 s. The scenario has its paced referees again, and a timeout
that follows from that work. Members also spread their requests over all referees, by host index.
