# Final fakes made the referee distrust itself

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

## Failed attempt: the owner's packages

That argument shows only that the *ledger* cannot decide. So `init` recorded a digest of every package that a fresh process imports for the self-test, and the
replicas served the record. A machine that reproduced no reference passed if such a process had the same packages there, and confirmed its result of one reference.
A referee also needed a party of a dispute with its result. The original case passed, and on real processes one honest volunteer got three colluders convicted.

Independent tests by models that had not written the code then made it convict honest volunteers, whom the earlier code had left alone:

| Input that the record missed | Result | Response |
|---|---|---|
| A Numba cache that an earlier release of a dependency had filled | The volunteer was convicted | Empty caches |
| A library that `ctypes` loads | With it on the referee and one volunteer, all three honest ones were | Digests of every mapped or opened file |
| A file that such a library reads with `fopen` | The same | No record for a plug-in with compiled code |
| An optional package that only real data imports, and that the machine lacks | The same | None |
| `PYTHONOPTIMIZE`; a settings file that `runpy` executes | The volunteer was convicted | None |

A list of what a self-test loads cannot show what is absent on another path. The comparison overrode the only direct evidence, a mismatch with every reference, and
so turned a wait into wrong convictions. It was removed; commit 2cfb932 has its last version. The wrong guess was that each hole was the last one.

| Not built | Why |
|---|---|
| Trusting a plug-in that imports only NumPy | NumPy's release is a dependency like any other |
| The owner's results of round 1 | Colluders would start in round 2 |
| A volunteer compares itself with the referee | A wrong referee would admit wrong volunteers, whose work is then its reference |

The owner's remedy stays a successor from an earlier checkpoint, which it needs anyway: every later one rests on final fakes.

## Fixes from that work

The model that wrote the attempt found these.

- **A wrong conviction.** Before the first final round there was no reference, and that passed the check. On real processes, a referee with another dependency
  convicted the only, honest host in round 1. It must now have reproduced a header or a challenge first. A challenge counts that early, or a run whose first host cheats would stop; so a wrong
  referee still convicts beside an equally wrong challenger until a round is final. The cost: a run with only cheating hosts from its start waits for an auditor.
- **A mismatch outlived its references.** Once the colluders were convicted of equivocation, no final contribution was audited any more. The check then tried no other
  reference, although an honest host had 16 rounds waiting. After a failed check, the non-final references now count by themselves.
- **Waiting cases starved later ones.** During a mismatch the referee repeated each case after one round length, with nine executions: a simulated cluster counted
  10 trials in 10 rounds. A case now waits for the check without executing.

**Tests.** `tests/referee/test_final_fakes.py` and `tests/integration/test_first_conviction.py`.
