# The release check mishandled errors and missing files

**Found** as leads by an independent reading of the check, by a model that had not written the code.

| What happened | Fix |
|---|---|
| A computation that raised skipped the check, so the volunteer reported the program's error instead of the installation | The check runs after an error too, and replaces it |
| One `OSError` on a plug-in's file restarted the referee | Only a changed release does. It retries after any other failure, and reports `execution_failed` |
| A removal of the plug-in raised `KeyError` in a starting process | It is a `VerificationError` |
| A check between the removal and the installation of the same release stopped the signing for good | A missing or empty file stops it only for as long as that lasts |

With only the last fix, a late import still failed afterwards, because Python remembers a missing directory. The check now invalidates the import caches.

A volunteer whose installation changes during a dispute makes no further move. By the rules, that convicts nobody: the referee re-executes the slot.

**Tests.** `test_changed_module_is_not_executed`, `test_referee_waits_without_a_restart_unless_the_release_has_changed` and
`test_same_release_may_be_removed_and_installed_again` in `tests/integration/test_plugin_installations.py`.
