# A volunteer exceeded the memory with which it was admitted, or leaked it

**Found by** independent tests of the Llama program, of the volunteer's client and of outside services, by models that had not written the code. No GPU was used.

| How it showed | Cause | Fix |
|---|---|---|
| A CPU host of SmolLM2-135M used 4.4 to 4.9 GiB with a stated need of 3.55, and 12.7 with one of 7.06 | glibc gave each thread an arena, which kept its own peak. Only servers limited them. The estimate had no margin | Every command, and `join_run`, has one arena. The CPU's estimate has the GPU's 8% for the allocator |
| A dispute that the host's own update displaced took the peak from 2.5 to 3.9 GiB, with a limit of 3.36 | Disputes bypassed the permits for suspensions. The budget also gave the same spare bytes to a dispute, a suspension, threads and the cache | Disputes run under the same rule as audits. Suspensions and traces draw on one counter of bytes, and a trace waits for it |
| After a shortage of memory, retries failed for 80 s, or `join` ended with `MemoryError` | The error's traceback held the step's tensors and the weights, in a cycle with its future | The engine clears the frames, closes the computation, and hands the error over without the future. A `MemoryError` is retried |
| Each hand-over added a whole weights cache: 534, 846 and 1,208 MiB | A participant is in reference cycles | The last participant that leaves a run empties the cache and the spare blocks |
| A host that missed its deadlines grew from 399 to 734 MiB in 140 s | A cancelled exchange's task kept its error, whose traceback refers to that task. A timeout did the same | The task passes the error on, and keeps none |
| `MemoryHigh=` was ignored | Only `memory.max` was read | The lower of both counts, also for servers |

`join` and `audit` now also run the servers' periodic collection, for cycles that nobody has found yet.

**Measured** on a busy machine, one run each. At 128 tokens per step, the peak in four rounds was 3.61 GiB; the stated need is now about 3.7. A displaced dispute peaked at 2.83 GiB
with a limit of 3.48, against 4.30 and 3.36 in release 0.4.0. At 4,096 tokens only the self-test and one round finished, with 6.66 GiB of a stated 7.51.
One arena left a small Llama's CPU time on four threads at 2.20 to 2.27 s, against 2.22 to 2.24, in three alternating runs.

**Wrong guess.** Clearing the frames of the failed step seemed enough: a test that fails 24 allocations of a real step found no live tensor. On real processes the retries still failed.
The frames above the engine held the base weights, so the next round could not advance them in place.

**Rejected.** A fixed share of the spare memory for disputes. A host with room for either a suspension or a trace would lose one of them for good: rounds in plain use, or every bisection.

**Cost.** The stated need on a CPU rises by 8% of a step's tensors. A host with little spare memory gets a second thread later, and answers one dispute at a time.
A dispute that cannot be suspended starts again and then keeps the device, as an audit does. The periodic collection is limited to a thousandth of the time.

**Tests.** `tests/client/test_freed_memory.py` and `tests/integration/llama/test_failed_allocations.py` count live values with the cycle collector off.
See also `tests/client/test_memory_budget.py`, whose table granted the same bytes twice and was replaced, and `tests/network/test_runtime.py`.
