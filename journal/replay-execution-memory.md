# `replay` held one execution per thread

**Found by** an independent test of the clients, by a model that had not written the code.

**Symptom.** A plain replay of a Llama with 19 million parameters took 27 stripes per further thread, where the manual promises four.

**Cause.** It repeats the referee's audits, and only the number of threads limited how many ran at once.

**Fix.** Above 32 MiB of weights, one runs at a time. With `--reexecute`, the limit follows from the memory, by an estimate of 16 times the weights per execution.
Each row is one run of eight rounds, and includes those above it. One thread took about 1,240 MB throughout.

| Change | Peak with six threads |
|---|---|
| None | 3,274 MB |
| A semaphore | 2,502 MB |
| The same thread runs every execution instead, so that only its heap grows | 1,851 MB |
| No further task is submitted meanwhile, because each waiting one held a checkpoint | 1,735 MB |
| The window drops the results of finished tasks | 1,507 MB |

**Cost.** Those audits, and the slots of pruned rounds, no longer run in parallel without `--reexecute`. Six threads took 22 s instead of 13 s, on a loaded machine.

**Test.** `tests/verify/test_replay_memory.py`.
