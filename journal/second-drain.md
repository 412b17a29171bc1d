# A second drain undid the first

**Found by** an independent test of storage, by a model that had not written the code.

**Symptom.** The target of `servers drain aggregator-0` died, and the owner drained that target. The second plan gave the copy back to aggregator-0, although another aggregator was empty.
The first command exited with 0, printed groups that did not exist, and advised the removal of aggregator-0.

**Cause.** The planner prefers the emptiest aggregator with the lowest index, which is the one just drained. The command printed its own plan once no move was left.

**Fix.** An aggregator that an earlier plan had, and the latest lacks, is a drain's last option, and the command says when it takes it. After the wait, both commands print the ledger's groups,
and `drain` fails if one of its aggregators is a member. Refusing that last option was rejected: draining the target is the way to cancel a move.

**Cost.** Two more reads per command.

**Test.** `tests/owner/test_stripe_moves.py`.
