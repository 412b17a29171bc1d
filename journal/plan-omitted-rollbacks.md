# `plan` counted no space for rollbacks

**Found** by an independent test of the core, by a model that had not written the code. The disks had the size that `plan` stated for 50 rounds of 24 hosts.
With an archive, five convictions evicted 17 or 18 backups per member, and a lost block with two missed fakes then ended the replay. With retention instead, six convictions stopped the run.

**Cause.** A round with an abandoned commit keeps all its updates, because replay subtracts single ones. `plan` counted one sum.

**Fix.** It states the most that each rollback adds (`bytes_per_rollback`): the history bound's updates, less their sums. The owner must still estimate the number of convictions.
Both tests pass once their disks include that figure. The aggregators store as much as before.

| Alternative | Why not |
|---|---|
| Count every round's updates in the daily growth | It would say that retention saves nothing |
| Keep only the sums of the abandoned commits | Exports and replay need a new format, and the backups of 0.3.0 do not say which content they have. It was not tried |

**Test.** `test_plan_states_the_updates_that_a_rollback_keeps` in `tests/owner/test_forecast.py`.
