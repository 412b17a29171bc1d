# A referee with a wrong installation of a plug-in convicted honest keys

**Found by** reading the documents against promise P7, by a model that had not written the code. Reproduced in the simulator.

**Symptom.** A referee and a challenger differ from the owner's release on some slots only. The referee reproduces its references, so it trusts itself, and convicts the honest host of such a slot.

**Cause.** All executions behind a verdict ran on one machine, and no manifest pins a plug-in's dependencies.

**Fix, for runs with several referees.** Before a plug-in's update counts as false, the referee asks the others to re-execute it, with the request that aggregators use for lost updates. If one reproduces the update, the slot has no single result: it is struck, nobody is convicted, and status names both machines.
A referee that is down, or silent for four round lengths, holds the verdict no longer.

| Option | Result |
|---|---|
| Let the other referee decide | If that one is wrong, it finalizes a fake |
| Also ask before a challenger is convicted | A wrong referee finds every header false, so each false challenge would strike honest work. A reproduced update is evidence, and a mismatch is not |
| `confirm-referee` executes a slot on the owner's computer | Not built. That computer need not be able to run the program |

**What stays.** A single referee has no trusted machine to compare with, and [the ledger cannot tell](final-fakes-as-references.md) its fault from a fake. Nor is a challenger protected from a referee that is as wrong as the host.

**Cost.** With several referees, a verdict against a plug-in's update waits for up to two executions on each other one.

**Test.** `tests/referee/test_second_opinions.py`, with an expected failure for one referee.
