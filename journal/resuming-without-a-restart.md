# Resuming after a reinstallation without a restart (failed attempts)

A script without `may_restart_process=True` [signs nothing](unobserved-file-reads.md) once its plug-in may have read a file during an installation. Three ways to continue were prototyped with the tests' toy plug-in.
A data file was missing for one execution, and then restored. Each cell says whether the script then gets the result of a new process.

| While the file was missing | Continue, and confirm each result in a new worker | Import the plug-in again | Import its dependencies again too |
|---|---|---|---|
| The plug-in raised | Yes | Yes | Yes |
| It cached a default | No, and it signs nothing | Yes | Yes |
| A dependency cached one | No, and it signs nothing | **No** | Yes |
| State outside any module kept one, standing in for a shared library's | No, and it signs nothing | **No** | **No** |

A bold cell would convict the host. The worker is safe, but helps only a plug-in that kept nothing, and then doubles every execution for good and adds 0.9 s for its start.
A new import also replaces modules that the user's own script holds.

So only a process that runs all of the plug-in's work can be replaced. The referee's worker returns two digests. A volunteer also needs the payloads, the suspension between steps and a dispute's trace from it,
which is a second compute engine. It was not built, and the issue stays open.
