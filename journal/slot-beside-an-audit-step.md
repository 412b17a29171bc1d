# Starting a slot beside an audit's step (failed attempt)

A delayed round can open during an audit's step, which cannot be interrupted. [The engine's entry](compute-engine.md) has an earlier
attempt. This one gave the slot an extra thread until that step ended.

It passes `test_audit_does_not_delay_the_slot_of_a_round_that_opens_unannounced`, but only because that test's steps use no device.
With two real steps of about 2 s and 500 MiB on one core, three runs each:

| Engine | CPU time until the slot's result | Peak memory |
|---|---|---|
| Waits for the step | 4.1 to 4.3 s | 538 MiB |
| Extra thread | 4.1 to 4.4 s | 1,038 MiB |

The steps share the device, so the slot ends no sooner, and the memory doubles. It could gain only by exceeding `--cpu-cores`.
It was undone, and the issue stays open.

Two further ideas were only considered:

| Idea | Why it was not built |
|---|---|
| Interrupt between a step's operations | The engine already does, where a step runs operation by operation. A fused step is one call of the program, which changes its state in place. Abandoning it would restart the whole audit, and a plug-in's call has no such point |
| The leader announces a delayed round one step ahead | It delays every such round for the whole fleet, by the slowest host's step, to save a few hosts one update |
