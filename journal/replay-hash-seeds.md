# `replay` refused a genuine export of a plug-in at random

**Found by** an independent test of the clients, by a model that had not written the code. Of ten replays of one
export, two failed and blamed a host or the referee.

**Cause.** Volunteers and the referee run a plug-in under the hash seeds 1 to 8. Replay used the random seed of its own
process, so a slot that depends on set order, and that was passed under one seed, gave another result.

**Fix.** When a slot or a verdict of a plug-in differs, replay executes it again in a worker process for each of the
eight seeds, and reports it only if all differ. Pinning one seed would not do: the ledger does not say which was used.

**Test.** `tests/integration/test_plugin_replay.py`.

**Cost.** Up to eight more processes, and eight more executions of each true fake.
