# Errors of a plug-in that held finality for good

**Found by** an independent test of the clients (its finds 1 and 6), by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| One host signed a header for a slot whose `select_data` left the dataset. Its auditors exited with a traceback, and the referee crashed at every start | Seven callers selected a slot's data outside the guard that turns a program's errors into `ExecutionFailedError` | `Program.get_data_ranges` returns no ranges for such a slot. Its execution selects them first, inside the guard, so every machine raises the same error whatever it has cached |
| At a slot that raises `AttributeError`, the referee retried without end | Only six listed error types counted as the program's defect | Every error does, except the signs of a shortage: `MemoryError`, `OSError`, `ImportError`, a configuration error, or a library's error that names memory, an allocation, a resource or a thread |

The referee then strikes the slot, as before only after two trials and a passed self-test.

PyTorch raises `RuntimeError` both for a wrong shape and for a lack of memory, so the type cannot decide. A shortage whose message
has none of those words now strikes an honest slot if it hits both trials and spares the self-test. That loses one update and
convicts nobody, whereas the opposite mistake stopped the run.

**Tests.** `tests/referee/test_program_errors.py`.

Held-out ranges beyond the dataset, a lead of the same test, ended the referee at its first loss. It now reports `loss_unavailable`.
