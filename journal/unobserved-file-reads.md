# A change that raised no audit event convicted a running volunteer

**Found** by independent tests of plug-ins, by models that had not written the code, with pip on real processes. A volunteer was convicted after a change of a
file that only native code opens or whose existence is only tested, and after an optional package was uninstalled before its first import.

**Cause.** [The audit hook](replaced-dependencies.md) sees none of these reads.

## Options

| Option | Result |
|---|---|
| Watch `sys.path` | Built earlier and undone: installing the same release again stopped the signing for good |
| Re-execute the self-test or a reference after any change | Not built. Both finders' plug-ins pass the self-test after the change, and their runs had no final round yet. Any sample misses a file that only later data needs |
| Watch every imported package | An upgrade of rich or aiohttp would stop every volunteer and referee |
| Watch every file of the plug-in and of its own dependencies | Chosen |

## Fix

`DependencyMonitor` compares those files with their state after the self-test, after every computation. A dependency is a package that the plug-in's source imports or
passes to a call by name, that `Requires-Dist` names, or that the plug-in or another dependency has tried to import. The search stops at roundledger. An upgrade
removes the old `METADATA`, so it is noticed even if it only adds a file.

A plug-in can keep a default that it took while a file was missing. A volunteer therefore signs nothing more in that process, even after an installation of the same
release. `join` and `audit` restart themselves once the dependencies are the original ones and no package has changed for 5 s. That also ends the permanent stop of a volunteer
that had read a file during such an installation. A referee continues without a restart, because new workers confirm its verdicts.

**What failed.** The first restart raced with the next installation. In the case that installs one wheel eight times, a volunteer exited with "not installed",
and a missing optional dependency would have convicted it. The new process now compares the installation with the one that its predecessor verified, after its own self-test.

A referee that held a replaced file also waited for a slot on which it and its workers raised the same error. It now waits only if they differ.

One test expected the signing to continue after a data file of an editable plug-in was overwritten. Nothing tells that from the bug, so that file moved to the test of native reads.

## Five finds in this fix

An independent test of the fix, by a model that had not written the code, found these on real processes.

| What happened | Cause | Fix |
|---|---|---|
| `git checkout` there and back during one computation convicted the host of an editable plug-in | An unlisted file with its original content was exempt, for the sake of caches that each process writes again | It needs a restart like any other. A cache that the import or the self-test writes is still exempt |
| Installing an optional package convicted a plug-in that tests for it with `metadata.version` | Only an import revealed a new package | A new distribution that the source names is a change |
| After an unrelated installation, one of the same wheel stopped `join` for good | The restart required every package to be unchanged | The new process inherits the names of the other changed packages, and stops if one becomes a dependency |
| A file of an editable dependency, written again with the same bytes, stopped volunteers and referees for good | It had no digest | It is hashed at the start |
| `join > log` beside a single module signed nothing | `log` is part of `logits` | A sibling counts only if a string ends with its whole name |

## Two finds with conda

A further independent test, by a model that had not written the code, stopped volunteers for good by creating another conda environment, and also the referee by
installing the same NumPy again. The second was a regression. conda patches files after their `RECORD` is written, so those never match it.
Unless pip or uv installed a dependency, its files are now hashed when it becomes one, and a new hard link is no change.
The test is `test_file_that_conda_has_patched_is_unchanged`.

A test of that fix overwrote a hashed file with the same size and modification time, and the volunteer was convicted: the exemption for hard links outranked
the differing hash. It now applies only to files without one (`test_conda_file_that_is_overwritten_with_its_size_and_mtime_is_noticed`).

A package that is imported late then still had no digest, so [all are now hashed at the start](late-conda-dependencies.md).

## Cost

For a plug-in that imports NumPy and Numba, with 1,891 files, the start took 2.1 s of CPU time instead of 0.20 s, and a check 2.3 ms instead of 1.3 ms, in one measurement.
An upgrade of a dependency now stops the signing even if nothing more is loaded from it. Installing the same release costs a volunteer 5 to 10 s and a restart.

Files outside Python packages, such as system libraries, are not compared. They are like any other difference between a host and the referee.

**Open.** A script without `may_restart_process=True` must be started again by its user. A process cannot discard what a plug-in or its native code has kept, so continuing
could convict it. `test_signing_resumes_after_a_failed_read_during_an_installation` is expected to fail, and [three attempts](resuming-without-a-restart.md) did not change that. The same holds for a referee whose plug-in opened a file
while it was missing. An attempt restarted it like a volunteer, and it then convicted a cheater in two tests on real processes. That change was finished too late for an independent test, and was left out.

## Tests

`tests/integration/test_plugin_dependencies.py`, and three tests of `test_plugin_installations.py` that were expected to fail.
