# A volunteer that installed the successor's release was convicted

**Found** by an independent test of clients, by a model that had not written the code. A volunteer installed the successor's
plug-in while `join` ran. It followed the hand-over and was convicted. Two such volunteers passed each other's wrong updates, which
became final. It took a release whose change the self-test's inputs miss.

**Cause.** The release check hashed the files on disk, but the process executed the module that it had imported before.

**Fix.** Volunteers, referees and workers record a plug-in's release when they import it, and sign only if both that and the files
are the run's. Files that change during the import count as another release. `join` and `audit` restart themselves, as they do
for the hash seed. A script gets an error that says to start it again.

That restart also raised `AttributeError` without a standard output (`join >&-`), which the same test found.

A script's own import, dependencies, compiled modules and data files have [their own entry](replaced-dependencies.md).

**Tests.** `test_process_that_imported_an_earlier_release_signs_nothing` in `tests/integration/test_plugins.py`, and
`test_command_starts_again_if_the_plugin_was_replaced_since_its_import` in `tests/client/test_succession.py`.

## A renamed program or class

An independent test of this fix had a volunteer convicted again. The record was kept by program name, so another name in the same package
recorded the new files for the old module. A renamed class raised `AttributeError` instead. The record is now kept by package, and compared
before the entry point is loaded. The test is `test_new_release_is_noticed_under_another_name`.

## A late import

The same test convicted a volunteer in the old run: the plug-in first imported a submodule after the next release was installed.

**What failed.** The first fix kept the package's Python files in memory, and imported a changed one from there. A further independent test showed that
it missed data files, broke `importlib.resources`, and let Numba cache the old code under the new file's name, which convicted the volunteer in the successor. It was undone.

**Fix.** After each computation, a volunteer compares the distribution's metadata and the package's Python files with those of its start. Once they have differed, it
signs no update, pass, challenge or move, and waits for the hand-over. With only that, a referee with such an installation convicted an honest host on real processes.
It now makes the same check, also after its workers' replies, and restarts.

**Cost.** It reads those files once per computation, and contributes nothing between the installation and the hand-over. The check misses an installation that is undone before it runs,
and one that changes neither the metadata nor a Python file.

**Tests.** `test_installation_during_a_run_stops_the_signing_of_results`, `test_referee_returns_no_result_after_an_installation` and `test_release_guard_still_raises_after_the_files_are_restored`.

Those replaced a stricter test: none changed a module that is imported late. `test_volunteer_that_loads_a_changed_file_late_is_not_convicted` in
`test_plugin_installations.py` does, and ends with a conviction without the check. Both finders' scripts wait for a final round from their only volunteer, which now
signs nothing. With a second, unchanged volunteer, and the old release left on the old servers, both pass, also the one with Numba's cache.

A referee on which the next release is installed confirms nothing either. `hand-over` then waits if the last round needs it, so the owner's manual says to install after that round.
