# A lost group never recovered if the run once had a rollback

**Found** by an independent test of storage, by a model that had not written the code.

## Abandoned commits

A selective rollback keeps later rounds on abandoned bases. After the loss of every disk, the referee needed those weights, but
nothing derived an abandoned delta again, and the group stopped at that round.

`AbandonedCommitRepairer` now has the correct struck updates re-executed, adds them to the round's updates that were accepted before
the abandoned seal, and steps the optimizer from that commit's parent. The ledger's digests verify the result. A commit that summed a lost
fake, or an update that the ledger has dropped, is logged once. Requiring every abandoned delta would deadlock on those.
The first version still waited for a correct struck update whose own base was such a commit, which stopped 2 of 36 random simulated runs.

With an archive, a second cause had the same effect. The keeper preferred the rounds after the derived one. About 16 of them always
failed and were due again, so it never completed an earlier round, which alone fetches the abandoned deltas. It now takes the next round to
derive and those that were just derived, and then the one whose failure is oldest.

**Tests.** `tests/aggregator/test_group_loss_after_rollback.py`.

## Two lost fakes

A member remembered one fake that re-execution cannot restore, so two evicted each other. On a run that had ended, the referee
executed 40 slots per second and the ledger grew without end. Members now remember all of them, and ask once more after a
restart. An advisory does not show that the update is false: a header can have an honest update and a false trace commitment, which the referee
now returns while it convicts. Members look for a returned copy once per scrub interval. **Test.** `test_lost_fakes_are_reported_and_cost_no_further_executions`.

## The paced referee

`group-loss.toml` had timed out with referees at the hosts' pace, and was given instant ones. That was no hang: ten rounds of 550
executions at 0.3 s are 1,650 s of work, against a stall timeout of 90 s. The scenario has its paced referees again, and a timeout
that follows from that work. Members also spread their requests over all referees, by host index. In one run on a busy machine,
commits resumed after 516 s, with eleven lost rounds and no violation.

## Windows during the rebuild

The promises said that an outage closes no challenge window, but ledger time ran on while a lost group could serve no challenger. A member now
reports that it is rebuilding from its start, or from a wait for repair, until it reaches the head. The leader does not count it toward its group's majority
meanwhile, which stops ledger time. **Test.** `test_no_window_closes_while_a_group_rebuilds`.

An independent test, by a model that had not written the code, noticed that one passing error of the local disk made a round's result file omit an abandoned delta or struck
update, if the peers lacked it. Only damage now counts as its absence. **Test.** `test_a_passing_disk_error_drops_no_abandoned_delta`.
