# A referee with a wrong installation of a plug-in convicted honest keys

**Found by** reading the documents against promise P7, by a model that had not written the code. Reproduced in the simulator.

**Symptom.** A referee and a challenger differ from the owner's release on some slots only. The referee reproduces its references, so it trusts itself, and convicts the honest host of such a slot.

**Cause.** All executions behind a verdict ran on one machine, and no manifest pins a plug-in's dependencies.

**Fix, for runs with several referees.** Before a plug-in's header or challenge counts as false, the referee asks the others to re-execute the slot, with the request that aggregators use for lost updates. If one reproduces that signed result, the slot has no single result: it is struck, nobody is convicted, and status names both machines.
A referee that is down, or silent for four round lengths, holds the verdict no longer.

| Option | Result |
|---|---|
| Let the other referee decide | If that one is wrong, it finalizes a fake |
| Spare a challenger if another referee does not reproduce the header | A wrong referee finds every header false, so each false challenge would strike honest work |
| **Spare a challenger if another referee reproduces its result** | Chosen. At first only the header was checked, so a referee that was as wrong as the host convicted the honest challenger. The reply now has the trace commitment too, because a wrong installation can change only that |
| `confirm-referee` executes a slot on the owner's computer | Not built. That computer need not be able to run the program |

**No fix exists for a run's only referee.** Take two installations A and B that pass the manifest's self-test, and differ on one slot. The host signs A's result, and the challenger and the referee obtain B's.
If the owner meant B, the host must be convicted. If the owner meant A, it must not be. Every message, file and execution of the servers is the same in both runs, so any rule decides both alike. Only a further witness could tell them apart:

| Witness | Why it fails |
|---|---|
| More volunteers | A pass is no evidence, because colluders give those. If one spared the host, a cheater with one colluder could force rollbacks for ever; if it takes many, a small run convicts nobody |
| Final contributions | The referee already reproduces those. They agree here, and [can be fakes](final-fakes-as-references.md) |
| The versions of the owner's packages | No existing run has recorded them. Equal versions can still differ by processor or system library, and `confirm-referee` must be able to override the check |
| The owner's computer | If it executes the slot, it is a second referee, which `amend add-referee` provides |

**Cost.** With several referees, a verdict against a plug-in's header or challenge waits for up to two executions on each other one.

**Test.** `tests/referee/test_second_opinions.py`, with an expected failure for one referee.
