# `join_run` exceeded its CPU limit

**Found** by reading. With four cores available, a Llama contribution in a script used 1.9 of them, and the decoder's
operations, which a dispute runs, 2.4. `ResourceLimits(cpu_cores=1)` allows one.

**Cause.** The engine counts a computation as one thread. Only the command set the variables that make that true, before
it imported NumPy.

**Fix.** `join_run` sets the same variables for libraries that load later, and limits those that are loaded already, through
`threadpoolctl` and PyTorch's own call.

**Cost.** A new dependency in pure Python, which the commands never import. The limit applies to the caller's whole process and is
not undone, because several `join_run` blocks may overlap.

**Test.** `tests/integration/llama/test_api_threads.py`.
