# One wrong value in a referee logged wrong losses and paused the run

**Found by** an independent test of the servers, by a model that had not written the code. It changed one bit of the inference routine in a running referee. The cosigned loss went from 3.12 to 6.63 with correct weights, and the run paused as diverged.

**Cause.** A loss rested on one evaluation by one long-lived object. Its inputs were rehashed only before it.

**Fix.** A worker repeats every loss, and both rehash their inputs afterwards. If they differ by over 0.1%, a new worker gives a third value, and the median is logged.
A built-in program's referee that is over 1% from two agreeing workers restarts. The tolerances exist because a Llama's loss is computed in floating point; they are estimates, not measured between devices.

| Option | Why not |
|---|---|
| Confirm only losses that are far from the best | A smaller error would still be cosigned, in every round |
| A new program object for each loss | One wrong low loss becomes the best for good |
| Restart a plug-in's referee too | A plug-in's loss may be random. The median needs no restart |
| A new process for each loss of a plug-in | Only verdicts depend on the hash seed, so one idle worker is kept |

**Cost.** Each measured round costs a second evaluation, and a copy of the weights through a pipe. It occupies one of the `max_reexecutions` workers meanwhile.
No round waits for a loss. A referee that falls behind skips rounds, as before. The time for a large model was not measured.

**Tests.** `test_one_wrong_evaluation_logs_no_loss` in `tests/referee/test_shared_values.py`, and `test_worker_measures_the_loss_only_of_intact_weights`.
