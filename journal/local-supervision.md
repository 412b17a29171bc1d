# `up` stopped healthy nodes, stopped supervising, and left a worker behind

Found by independent tests of recovery and of files, by models that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| After one restart failed at the limit on open files, no node was ever restarted | The `OSError` ended a task that nobody awaited, and the node then counted as stopped on purpose | The restart is tried again each second, and `up` awaits the task |
| One crash during the start, or one node that never became ready, stopped all nodes | Supervision began only once all were ready | It begins at once. `up` reports when each node is ready or has crashed three times, at the latest after 180 s, and names the others |
| A killed referee's hanging worker outlived `up` | The worker has its own session, and noticed its closed input only between tasks | On Linux it asks for `SIGKILL` at its parent's death |

`up` still exits if no majority of the replicas, or of a stripe's aggregators, can start, as when another run has the ports. Tests keep the strict start of
`LocalCluster`, so that a crash fails them.

A thread that watches the pipe would be portable, but cannot run while a plug-in hangs with the interpreter's lock.

**Test.** `tests/harness/test_supervision.py`.
