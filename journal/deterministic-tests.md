# Tests that hold on every schedule

## The problem

One test of 1,120 failed on an idle 32-core machine after it had passed on slower ones. It asserted
that some killed volunteer had sent a slot twice. The scenario kills at a random instant of an
upload, so a second send needs a kill before the bytes arrive and a restart before a 0.5 s round
closes. Nothing forced either. The system was correct.

Every test with processes, sockets, clocks or fresh randomness was then read with one question: can a
fast machine, a slow one or an unlucky draw falsify this assertion?

## Options

| Option | Result |
|---|---|
| Longer rounds, higher rates, other seeds, reruns | Rejected: they lower a probability that stays unknown. |
| Seal the small scenarios' rounds only when complete | Rejected: dropouts, late uploads and deadlines would no longer be tested. |
| Block a participant until the ledger shows the required state | Chosen for real processes. |
| Move the test to the simulator | Chosen where processes are not the subject: the checker's doctored histories. |

## What was found

| Test | Dependence | Evidence | Now |
|---|---|---|---|
| Resent upload | Kill and restart race the round | The original failure | `roundledger join` is killed with one of two stripes blocked |
| Depth of a scenario's rollback | The cheater had to make one deadline | 4 rounds instead of 5 in the first run on busy cores | Other hosts wait for its contribution |
| Forging substitute | Any idle host could take the slot | 5 of 12 simulated schedules never convicted it | It is the only candidate; 0 of 45 |
| Ctrl-C | A background job inherits an ignored SIGINT | Hung in a background run | `conftest.py` restores the handler |
| Forecast of the pace | See below | Failed after an unrelated commit | Another audit rate, tolerance 15% instead of 20% |
| Colluding auditor | The challenged fake had to be one that it had passed | Reading | Honest auditors start once it has passed all |
| Random forger | A reopened slot got a second fake, which is an equivocation | Reading | The behaviour repeats its fake |
| Loss of a machine | Its suspension had 6 s to precede the power loss | Reading | The fault waits for it |
| Doctored histories | Cases needed particular calls of random readers | Reading | A simulated history |
| Hypothesis | Fresh examples, a 200 ms deadline, constants of whichever modules were imported | Reading | One fixed profile, all modules imported first |
| Empty-log assertions | asyncio logs an earlier test's task when it is collected | Reading | A collection before the test |
| nginx and S3 servers | Ports were released before use | Reading | Ports stay reserved |
| Status probes, shutdown | One attempt of 2 s; SIGKILL after 5 s | Reading | Waits on the condition |

The cheapest detector was the simulator. Each attack also runs there, so varying the seed and the
message delays (0.05 to 20 ms, and 1% of up to 1 s) samples schedules at about 2 s each.

## The forecast

The model's pace was 0.73, and the simulated cluster's 0.58 to 0.70. Wrong guesses: latency (4 s
rounds left the gap unchanged) and best-effort audits (so did turning them off). The test's audits
lasted exactly one round, and the model's pace per unit of capacity peaks there: 0.233 at 2.9 audits
per round, 0.244 at 3 and 0.219 at 3.1. The likely reason is that audits without latency end exactly
at seals. At 2.6, three seeds agree within 4% on every figure. The model is still about 15%
optimistic at that one point.

## Repetition

The tests with processes or sockets (213 to 258, as tests were added) ran repeatedly:

| Cores | Test processes | Runs | Failures |
|---|---|---|---|
| 7, shared with other work | 3 | 3 | None |
| 3, shared with other work | 6 | 2 | Three scenarios, and the demo twice |
| The same, after the two fixes below | 6 | 2 | None |
| 16, otherwise idle, after the fixes | 28 | 3 | None |

On starved cores, only the cheater made a deadline. Its conviction emptied that round, and the load
test crashed on the export's missing file of updates. That was a defect of the harness, and a test
now forces it. The demo failed on every schedule, because replay accepted a missing snapshot. Five
clean runs cannot show a failure rate below 1%; that rests on the reading.

## The lossy-network test

A simulated test cannot fail by chance, but an unrelated commit can change its schedule. This one expected an
exact lineage that 5 of 45 seeds did not give. Each step below was run on 100 seeds.

| Cause | Whose | Now |
|---|---|---|
| The sleeper's upload was lost as its pause began | The test's | Both fates of that upload are forced |
| The observer's own poll was lost, so the test resumed the sleeper late | The test's | It reads the replicas' states |
| The sleeper waited out a deadline from before its pause | The client's | [Fixed](client-hedging.md#after-a-pause) |
| Two of a host's three upload requests were lost, and it backed off (2 of 200 runs) | Intended | Only such a slot may be absent |
| A message between nodes was lost, and hosts learned of a round 2 s into its 3 s (1 of 200 runs) | Not promised | The exact lineage is required with loss on the clients' links. With loss on all links, every accepted slot must be kept. |

The three resulting cases passed on 100 seeds each.

## Stalls of the test process

Each socket test of `tests/network` was stopped for 5 s at a random instant. In two passes, the same four
failed: a capped transfer and a large call that must outlast their timeouts, in each direction. Reading found
three more whose windows are short: the request rate, slow clients and a drained response.

Longer timeouts would lengthen those tests in proportion. They now run on `StallFreeLoop`, whose clock gains at
most 20 ms between two readings, with unchanged limits and assertions. The cost is that they use asyncio's loop,
because uvloop's timers cannot be given another clock. Three passes then had no failure. In a
fourth, all four test processes ended at once without an error message, for a reason that was not found.

## What remains

- The bulk connection's threads use the kernel's timeouts, so a stall of about 6 s can fail the test of its
  slow transfer.
- Certificate serial numbers and handshake nonces in fuzzed inputs are fresh.

## Time

With `PYTHONDONTWRITEBYTECODE` set, each process that a test starts compiled the sources again.
`make test` now compiles them once: a replica's imports take 0.46 to 0.68 s of CPU instead of 0.84 to
1.12 s. The forecast test uses one replica instead of three. The two whole-suite times were not
compared on equal cores.

### Ten minutes on two cores

`make test` had taken 13.7 minutes on two cores. Of its 920 CPU-seconds, 550 were in child processes.
The tests with clusters start about 350 of those, and an aggregator needs 0.95 s to start: 0.35 s of
imports, 0.2 s for Numba's import and 0.35 s for Numba's registries and the cached kernels. The
simulator's profile is flat.

| Change | Its own gain |
|---|---|
| `gc.freeze` at exit, so that the interpreter does not collect Numba's modules | 1.21 to 0.90 s of CPU for a process that loads the kernels and exits (medians of 7) |
| One BLAS thread in the test processes too; the idle ones spun | 21.3 to 12.0 CPU-seconds for the decoder's and the screens' tests (one run each) |
| A higher collection threshold during a child's imports | 1.21 to 1.14 s, which is within the noise of that measurement |
| One more worker than cores, since tests on real processes wait for rounds | Not measured alone |
| Work stealing; one worker had run the last 74 s alone | 8:21 to 7:30 |

| Whole suite on two cores, one run each | Tests | Time | CPU-seconds | Cores |
|---|---|---|---|---|
| Before | 1,269 | 10:04 | 924 | Shared with other work |
| With the first four changes | 1,303 | 8:21 | 826 | Reserved |
| With all five | 1,338 | 7:30 | 884 | Reserved |

The rows differ in their tests and in the load on the machine's other cores, and the 13.7 minutes did not
recur. The cores are now 99% busy, so only less CPU can shorten the suite, and cores that are a third slower
would exceed ten minutes. No assertion, limit, workload or seed changed.

| Rejected | Why |
|---|---|
| A higher collection threshold in the test processes | 47.4 against 47.2 CPU-seconds on simulated tests |
| Forking nodes from a process that has loaded everything | It would save about a quarter. But restarts would take no time, and all nodes would share one hash seed, so the fault tests would test less |
| Skipping Numba's registries when a kernel is cached | About 0.25 s per process, through private interfaces |
| Moving the attacks on real processes out of `make test` | Their simulated twins run no sockets or disks |
