# A replaced dependency, compiled module or data file convicted an honest volunteer

**Found** by independent tests of clients, by models that had not written the code, as the remainder of
[an earlier bug](release-installed-while-running.md). On real processes, a volunteer was convicted when its plug-in first loaded a data file or a
dependency's module after that file was replaced. A script that imported the plug-in before an installation, and called `join_run` after it, passed the release check with the old code.

**Cause.** The checks read the plug-in's metadata and Python files from the disk. Nothing recorded which files the process had loaded.

**Fix.** The process now observes its own loads.

- From `import roundledger` on, a finder records the inode, size and modification time of each imported module. Every plug-in imports
  roundledger, so this covers a script's own import. If one has been replaced, `join_run` restarts the process or raises.
- After the self-test, an audit hook compares each module, shared library and data file that is loaded with its earlier state: the content for the
  plug-in's own files, the digest in the installer's `RECORD` for a dependency, and otherwise the inode's change time. After one difference, nothing more is signed.
  An operation's import of such a module fails, so that Numba cannot cache a mixture of two releases.
- A referee reports `execution_failed` and waits. A restart would make it accept the new dependency, which no manifest pins.

Installing the same release again, upgrading a package from which nothing more is loaded, and files that the plug-in generates stop nothing.

**Rejected without building them.**

| Option | Why |
|---|---|
| Compare every file's change time with the start of the process | `exec` keeps that start, so `pip install ... && exec roundledger join` would never start. Each new hard link, as uv makes them, also counts as a change |
| Watch every file of every imported package | An upgrade of rich or aiohttp would stop every volunteer |
| Restart `join` after a change | The new process would pass the sampled checks with the other dependency, and be convicted |

**Wrong guess.** The first draft took any new module for a replaced one. That would have stopped plug-ins that compile kernels while they run.

**Cost.** Only plug-in runs have the hook. With about 100 installed distributions, reading their `RECORD` files took 0.19 s at the start, and a check after a
computation about 1 ms. A late import of PyTorch took 5.9 s instead of 4.3 s, in one measurement on a busy machine. The process cannot tell which modules a plug-in
uses, so any replaced third-party module makes a script's next `join_run` raise, and any late import of a changed one stops the signing.

Reads without an audit event have [their own entry](unobserved-file-reads.md). A module that was imported and replaced before `import roundledger`
is like any dependency that differs from the start.

**Tests.** `tests/integration/test_plugin_installations.py`, of which 22 cases failed before, two with a conviction, and the two tests of `test_plugins.py` that were expected to fail.

## Three finds in this fix

An independent test of the fix with pip, by a model that had not written the code, found these. Each has a test in the same file.

| What happened | Cause | Fix |
|---|---|---|
| A volunteer was convicted after an upgrade removed a data file, for which the imported code had a default | A missing file counted as unchanged | An attempt to open a file that has been removed stops the signing, also during an installation of the same release |
| After a dependency's upgrade, a referee struck an honest slot and a fake as varying | Its new workers loaded the new files | If its executions disagree while it holds a replaced module, it reports `execution_failed` and waits |
| Installing the same wheel with a 50 MB file stopped the signing for good | A check saw the partly written file | A shortened file that no `RECORD` lists with another digest, and that Python has not opened, stops it only meanwhile |

That test measured 72 microseconds per `open` in a plug-in's process instead of 8, and 0.9 ms more for `import roundledger`.

## Two finds in those fixes

A further independent test, by a model that had not written the code, upgraded idna under a referee. The next slot that really varied then held finality, because any
replaced module counted as its cause. The referee now waits only if its workers agree with each other. A slot that varies only in the referee's own process
still waits after such an upgrade, until a restart. The test is `test_referee_tells_a_varying_slot_from_workers_that_load_other_files`.

It also had volunteers convicted whose dependency looked for a removed file without opening it. A failed import of a submodule now counts as an attempt to open it.

The same test uninstalled an optional dependency under a referee, whose workers then differed, so that a fake was struck as varying. A removed module that a `RECORD` listed
now counts as replaced: `test_imported_module_that_was_uninstalled_is_outdated`.
