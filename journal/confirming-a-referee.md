# The owner confirms a referee

**Problem.** A referee convicts only after it has reproduced some audited contribution. If colluders have made all of those fakes, it waits without end, and a
plug-in's volunteers refuse to start. On real processes, one host and two auditors locked out every honest `join` and `audit`. An ended run of only fakes held
a built-in program's referee in the same way. To keep `hand-over` and `data remove` usable, replicas stopped waiting for verdicts while every referee reported
`disputed_references`. A removal could then erase the only evidence of a fake.

[The ledger cannot tell](final-fakes-as-references.md) such a run from a wrong installation. Only the owner can, and had no way to say so.

| Option | Result |
|---|---|
| Compare package digests with the owner's | Built earlier. It convicted honest hosts in five independent tests |
| A setting in `node.toml` | It survives a reinstallation, and the ledger would not show on whose word a key was convicted |
| An order that names the referee's index | It also covers the next process, which may have loaded other files |
| An order that names a random id of the running process | Chosen. The release guard covers changes while that process runs |

**The order alone does not readmit volunteers.** Nobody can challenge a fake while no honest auditor can start. A confirmed referee therefore makes the volunteers' own
check, treats each mismatch like a fake that a repair has found, and repeats that until no new one appears. Each verdict convicts the passers, which voids their other passes.
On real processes both commands then enrolled.

**Not chosen:** letting volunteers compare themselves with a confirmed referee. It needs results outside the ledger, and would leave the fakes without advisories.

**What stays.** A confirmed referee still runs its self-test before a mass conviction, because the owner vouches for files and not for hardware. The exemption is deleted.

**Reinstallation.** A referee whose plug-in had read a file during an installation stayed silent until somebody restarted it. It now restarts once the files are the original
ones. A second installation during that restart is harmless: the new process is unconfirmed, and must reproduce a reference before it convicts.

**Tests.** `tests/referee/test_confirmations.py`, and `test_referee_restarts_once_a_file_that_its_plugin_missed_is_restored`. Two expected failures asked for a verdict
without the owner, which the argument above excludes. They are replaced by the same scenarios with the order.
