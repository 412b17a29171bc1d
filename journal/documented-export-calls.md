# Two documented ways to export failed

**Found by** an independent test of clients, by a model that had not written the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A first `export` refused a directory that held only the link `updates` | It counted as not empty | Links are left to the next check, which allows only that one | `test_first_export_can_use_linked_updates` |
| `export_run` and `replay_export` raised `TypeError` for `directory=` | The page had the wrong name | It says `root`. Renaming the parameter would break calls that work | `test_documented_parameters_exist` |

An independent test of the first fix linked a new export to another run's volume, which deleted that run's `.pruned` files. A first export now refuses a volume
that has files of rounds (`test_first_export_refuses_the_linked_updates_of_another`).
