# A volunteer that installed the successor's release was convicted

**Found** by an independent test of clients, by a model that had not written the code. A volunteer installed the successor's
plug-in while `join` ran. It followed the hand-over and was convicted. Two such volunteers passed each other's wrong updates, which
became final. It took a release whose change the self-test's inputs miss.

**Cause.** The release check hashed the files on disk, but the process executed the module that it had imported before.

**Fix.** Volunteers, referees and workers record a plug-in's release when they import it, and sign only if both that and the files
are the run's. Files that change during the import count as another release. `join` and `audit` restart themselves, as they do
for the hash seed. A script gets an error that says to start it again.

That restart also raised `AttributeError` without a standard output (`join >&-`), which the same test found.

**Open.** A script that imports the plug-in itself and calls `join_run` after an installation, and a compiled module or dependency that the
plug-in first imports in the middle of a run. No fix was attempted. Python keeps no digest of an imported file, and refusing every plug-in that is already
imported would break correct scripts. An extension module cannot be imported from memory, and no manifest names the dependencies.
`test_new_release_is_noticed_after_a_script_has_imported_the_plugin` and `test_late_import_of_an_unpinned_module_loads_the_release_of_the_start`
are expected to fail. The second uses bytecode in place of an extension module, which would need a compiler.

**Tests.** `test_process_that_imported_an_earlier_release_signs_nothing` in `tests/integration/test_plugins.py`, and
`test_command_starts_again_if_the_plugin_was_replaced_since_its_import` in `tests/client/test_succession.py`.

## A renamed program or class

An independent test of this fix had a volunteer convicted again. The record was kept by program name, so another name in the same package
recorded the new files for the old module. A renamed class raised `AttributeError` instead. The record is now kept by package, and compared
before the entry point is loaded. The test is `test_new_release_is_noticed_under_another_name`.

## A late import

The same test convicted a volunteer in the old run: the plug-in first imported a submodule after the next release was installed.
A process now keeps the package's Python files in memory, and imports a changed or deleted one from there. Raising an error at that import was
rejected, because it would surface inside the program's own operation. The test is `test_late_import_loads_the_release_of_the_start`.
