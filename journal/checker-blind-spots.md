# Blind spots of the history checker

**Found by** reading, by a model that had not written the code. No recorded run was wrong, but the checker would have passed one.

| Blind spot | Now | The mutation that it catches |
|---|---|---|
| The oracle returned at the first pruned round with a fake, and skipped all later rounds in silence | It continues from that round's stored sums | Every execution after that round is wrong |
| The oracle ignored exclusions, and could not re-execute removed data | It applies them, and takes such updates from the export | The recorded history has both |
| Exclusions, removals, withdrawals, probations and referee orders changed nothing in the model | Each changes `RunTerms` or the timeline, and entries and replies are compared with that | 15 changed entries and replies |
| `in_progress` was accepted for any weights and any time | Only for the weights of a commit, and for ten minutes per rebuild of that node | Three changed calls |

The tests are in `tests/harness/test_checker_orders.py`. The simulator had issued none of these orders. Its first 32 seeds with
takedowns, withdrawals and probations found no fault.

**Limits.** A chunk's reply names no log index, so the checker learns from the same node's answers to uploads that it had applied a removal. An entry does not
name its referee, so the effect of a referee order is checked only in the list of nodes. The bound of `in_progress` grows with the number of
different weights that a node has rebuilt, because one rebuild waits for all that are queued before it. A fixed bound per request was rejected: under a flood of
requests for old weights, it would make an honest download fail that is only slow.

**A wrong guess.** The first test of the pruned fake used three hosts. No round was pruned, because a sum is stored only if it is smaller than the updates.
