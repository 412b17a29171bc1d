# Two invalid arguments raised undocumented errors

**Found by** an independent test of the clients, by a model that had not written the code, on real processes.

**Symptom.** `export_run` onto a file raised `NotADirectoryError`, and `replay_export(thread_count=0)` raised `ValueError`. Neither is a `RoundledgerError`.

**Cause and fix.** The arguments were unchecked. Both now raise `ConfigurationError`, at no cost.

**Test.** `tests/verify/test_arguments.py`.
