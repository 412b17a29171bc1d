# One wrong value in a referee's program struck honest work

**Found by** an independent test of the servers, by a model that had not written the code. It changed one bit of the compiled decoder in a running referee. From then on every case ended as "not deterministic": challenged honest work left its round, and no cheater was convicted.

**Cause.** After two trials with a disagreement, only a failed self-test caused a restart. The self-test executes new program objects, never those in use.

**Fix.** If all workers agree and only the referee's own process differs, it restarts. A file records the waiting slots first, so each gets one restart.
If the difference remains, memory is not its cause. A plug-in's slot then varies, as with the thread count. A built-in program has a faulty device, so the referee shows `execution_failed` and strikes nothing.
A plug-in whose own two executions differ from each other varies at once.

| Option | Why not |
|---|---|
| Run the self-test on the live objects | Its probe has another dataset and often another model, and need not reach the wrong value |
| A control worker with the referee's hash seed and thread count | A plug-in that depends on its process's history would restart the referee without end, and hold finality |
| Take the workers' result without a restart | A plug-in that depends on the thread count would convict honest hosts |

A plug-in whose first execution in a process differs from all later ones now gets the verdict of a newly started referee. Any restart could cause that before.

**The same mistake elsewhere.** A referee told an aggregator that a lost update was false after two executions of one program object. A worker now confirms that, once per header.

**Cost.** None while executions agree. A fake that a repair finds costs one more trial.

**Tests.** The first four of `tests/referee/test_shared_values.py`.
