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

**What remains.** If all those references of a plug-in run are fakes, its ledger is the same as that of an honest run
seen by a wrong installation. Whatever passes one passes the other, so both are refused, and the message names both causes.

A later review looked for evidence that tells the two apart. Let release V differ from the owner's on trained weights only, through a dependency.
In one run the hosts fake with V, and the referee and a challenger are correct. In the other the hosts are correct, and those two have V.

| Evidence | Why it is equal in both |
|---|---|
| The self-test and the manifest's pins | They cover four probes and the plug-in's own files |
| Earlier final rounds | V matches those too, if it differs only from some round on |
| A challenge with the referee's result | Both have one. Counting it was built, and failed `test_challenger_with_the_referees_wrong_plugin_release_convicts_nobody` |
| The number of keys on each side | Colluders choose theirs |

Only the owner knows which release is meant. Its remedy is a successor from an earlier checkpoint, which it needs anyway: every later one rests on final fakes.

**Tests.** `tests/referee/test_final_fakes.py`.
