# Three gaps of the key generations

**Found by** an independent test of [that fix](key-generations.md), by a model that had not written the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Once a rotation was copied to the first machine, volunteers refused the others and lost their updates | A regression: nodes reloaded `server.pem` at once | A certificate of another generation waits for the restart | `test_running_node_serves_a_new_generation_only_after_its_restart` |
| A successor's new volunteer enrolled through the parent's replaced certificate | Generations are per run, and it had never seen the parent's | Its own transport refuses other runs' certificates. The search for its run cannot, because it must recognize a successor | `test_owner_refuses_the_certificates_of_its_other_runs` |
| `hand-over` read an ancestor's exclusions, which nobody signs, through a revoked certificate | That query had no revocations | A successor keeps its parent's list in `owner/`. Its own list would refuse the genuine parent after a rotation | `test_hand_over_refuses_the_certificates_that_its_parent_revoked` |

Towards earlier ancestors, and for a parent's rotation after the hand-over, the command is a [reader like any other](replaced-server-certificates.md).
