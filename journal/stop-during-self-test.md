# Ctrl-C did not stop a volunteer during its self-test

**Found** as a lead by an independent test, by a model that had not written the code. With a stand-in self-test that never ends,
`join` and `audit` were still running 60 s after SIGINT. A GPU's self-test computes the whole model on one CPU core, so it can take minutes.

**Cause.** The signal cancels the task, but `asyncio.run` then waits for its threads, and the summary followed that wait. A long
step of a slot or an audit did the same.

**Fix.** The commands print their summary first, give the threads 2 s, and then exit with 0. Every file of a volunteer already has
to survive SIGKILL. A check between the self-test's steps would still wait for one whole step, and would not cover a plug-in.

No real GPU was used.

An exit with an error or after a conviction at first still waited, because the message and the status were produced after that wait.
The same timer now prints the error and exits with 1. `test_error_exit_does_not_wait_for_a_running_step` shows it.

**Test.** `test_stop_does_not_wait_for_the_self_test` in `tests/cli/test_volunteer_results.py`.
