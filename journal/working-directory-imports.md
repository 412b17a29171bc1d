# Nodes imported modules from the working directory

Found by an independent test of files and processes, by a model that had not written the code.

**How it showed.** `roundledger up run`, in a directory that held a `tokenize.py`, executed that file in all seven nodes,
as the user who can read the owner's key.

**Cause.** `start_child` ran `python -m`, which puts the working directory first on the module path.

**Fix.** It passes `-P`. The other places that start Python:

| Place | Result |
|---|---|
| `client/execution/worker_process.py`, `verify/replaying/job_runner.py` | Had `-P` |
| The probe of `client/execution/hash_seeds.py` | Now has `-P`. Its code imports nothing, but an interpreter may for `-c` |
| The restarts in `server/process.py` and `client/execution/hash_seeds.py` | Repeat the original arguments, with their `-P` |
| `python -m roundledger` | Removes the directory from the path before it imports the command line |

`-P` alone would break the tests and benchmarks that start their own modules, which were found only through the working
directory. For a module outside `roundledger`, the child now gets the directory in which the parent finds its package.

Python itself still searches the directory while it starts any `python -m` without `-P`. The `roundledger` script does not.

**Test.** `tests/harness/test_working_directory.py`; both tests failed before the fix.
