# Final fakes made the referee distrust itself (N13)

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** Twelve colluders faked and passed each other's work. When an honest auditor joined, the referee convicted three
or four, reported `program_mismatch`, and stopped. The open dispute held finality, so its references never changed. In a
plug-in run, one host and two auditors kept every honest volunteer from starting.

**Cause.** The references were the three lowest audited host indexes of the latest final round, which an attacker can hold.

**Fix.** One match still passes, but the attacker no longer chooses the candidates.

- The referee draws three executors of the latest final round, anew for each attempt.
- A volunteer tries up to 24 executors, each with its latest audited final contribution, also from earlier rounds.
- The referee then tries non-final contributions, because a dispute keeps honest work from becoming final. For a plug-in,
  they need a pass. Requiring a standing one failed in a later test: a challenge of a header that both auditors had passed
  left none.
- For a built-in program, reproducing a signed header or challenge passes the check and ends an earlier mismatch. The referee
  keeps that result as a reference, since verdicts on struck updates have no challenge.
- That does not extend to plug-ins: one challenger with the referee's wrong dependency would convict every host.
- A check that finds no reference no longer ends a mismatch.

**Failed attempt.** The first fix drew from all final rounds. An existing test on real processes then convicted an honest host: its
referee has a release that differs from round 2 on, and matched round 1. So nobody uses an executor's older work once its newer work
differs. The referee, whose mistake convicts others, does not use the work of departed hosts either.

**Cost.** A volunteer with a wrong installation executes up to 24 slots before it refuses, and a referee up to seven per attempt, instead of
three. One that differs on only some current slots is likelier to pass, which [widens an existing limit](plugin-convictions.md). A volunteer
that drew without end would never report a wrong installation.

**What the first fix left.** If all those references of a plug-in run are fakes, its ledger is the same as that of an honest run
seen by a wrong installation. Whatever passes one passes the other, so both are refused, and the message names both causes.

A later review looked for evidence that tells the two apart. Let release V differ from the owner's on trained weights only, through a dependency.
In one run the hosts fake with V, and the referee and a challenger are correct. In the other the hosts are correct, and those two have V.

| Evidence | Why it is equal in both |
|---|---|
| The self-test and the manifest's pins | They cover four probes and the plug-in's own files |
| Earlier final rounds | V matches those too, if it differs only from some round on |
| A challenge with the referee's result | Both have one. Counting it was built, and failed `test_challenger_with_the_referees_wrong_plugin_release_convicts_nobody` |
| The number of keys on each side | Colluders choose theirs |

Only the owner knows which release is meant.

## The owner's packages

That argument shows that the *ledger* cannot decide, and it was wrongly taken for a proof that nothing can. The owner can say which release is meant, before
any volunteer has a key. `init` now hashes every package that a fresh process imports for the self-test, and the replicas serve the digests. A machine
that reproduces no reference passes if such a process has the same packages there, and confirms its result of one reference.

| Part | Reason |
|---|---|
| A new process, which executes the reference | The running one may have loaded older files, and a real slot may import more than the self-test |
| Hardly any environment variables | One could select another code path in a library |
| File contents, not versions | An editable or patched dependency keeps its version |
| The referee must also have reproduced a party's result in a dispute | Equal packages do not cover the CPU, or a file outside them. One such machine alone must not convict every host |
| The comparison only after a mismatch | Requiring it of everybody would exclude every other platform |

| Rejected | Why |
|---|---|
| A field of the manifest | Every released volunteer and verifier would refuse the run. `program_digest` has no free bytes |
| Trusting a plug-in that imports only NumPy | NumPy's release is a dependency like any other |
| The owner's results of round 1 | Colluders would start in round 2 |
| A volunteer compares itself with the referee | A wrong referee would admit wrong volunteers, whose work is then its reference |

**Two further stalls**, found by the model that wrote this fix:

- The test on real processes admitted the volunteer, but convicted nobody in 240 s. The first version counted only a reproduced challenge, and the colluders' own
  challenges came first. During a mismatch the referee also repeated each case after one round length, with nine executions, ahead of every later case: a simulated
  cluster counted 10 trials in 10 rounds. A case now waits for the check without executing, and a disputed header counts too.
- Once the colluders were convicted of equivocation, no final contribution was audited any more. The check then tried no other reference, and
  the earlier mismatch stayed until a restart, although an honest host had 16 rounds waiting. After a failed check, the non-final references now count by themselves.

**A wrong conviction**, found by the same model. Before the first final round there was no reference, and that passed the check. On real processes, a referee with
another dependency convicted the only, honest host in round 1. It now needs a passed contribution, a party of a dispute with its result, or the owner's packages. Requiring the
last two together was rejected: a referee on another platform would then stop a run whose first host cheats. So that early, a wrong referee still convicts beside
an equally wrong challenger, or in a run without the record.

**The fix's own wrong convictions**, found by an independent test of plug-ins, by a model that had not written the code. Equal digests overrode a mismatch with every honest
reference, but left out two inputs. The worker read the Numba cache that an earlier release of a dependency had filled, and a library that `ctypes` loaded was in no package. Each got
a volunteer convicted, and the second, on a referee and one volunteer, three honest ones. The worker now starts with empty caches, and every file that it maps or that Python opens is
compared. That tester then convicted the same volunteers through an equal library that read a differing file with `fopen`. So a plug-in that starts another program, or loads
compiled code other than Python's, NumPy, SciPy and Numba, gets no record, and is refused as before. Leaving out the system's libraries was rejected, because a NumPy may use the system's BLAS.

**Cost.** `init` of a plug-in starts one more process, which compiles its kernels and reads its packages once. An update of the C library ends the match. A volunteer that has the owner's packages, but whose CPU
changes every reference and no probe of the self-test, used to be refused. It now enrolls and is [convicted](plugin-convictions.md). If the referee has the same fault as such a
volunteer, the two convict honest hosts.

That tester advised removing the comparison. It stays, because any three keys could cause the old stop, and the remaining risk needs a fault that no probe shows.

**What remains.** With other packages, with one that only real data makes the plug-in import, or in a run that was created without the record, the argument above holds, and the machine refuses. In a run with
the record, the owner can end that with a referee and an auditor on the installation of `init`: the convictions leave no fake as a reference.

**Tests.** `tests/referee/test_final_fakes.py` and `tests/integration/test_plugin_packages.py`.
