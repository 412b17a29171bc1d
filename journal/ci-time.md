# The time of CI

## Problem

`.ci/run` took 1,475 s on 32 cores. The target is 720 s, without dropping a test.

Its stages at c4fc33ff, on a machine that other work shared: lint 17 s, `make test` 166 s, 1,000 seeds 150 s, installing PyTorch and the
integration extra 59 s. The rest was the first installation and the integration tests, which ran on six workers although most of them wait for real processes.

## Changes

| Change | Effect, in single runs on the shared machine |
|---|---|
| More integration workers | 443 s with 20 at c4fc33ff; 363 s with 24 and all changes below, for 480 tests instead of 407 |
| Lint and the downloads run beside stages that use all cores | Hides about 110 s |
| Tests marked `long` start first, one per worker | Not measured alone. Work stealing leaves each worker its last two tests, so two long ones in a row ended the run alone |
| The two runs of `test_fake_independence` run side by side | Its longest case takes 190 s instead of 260 to 340 |
| The fixture of `test_shared_mirror` no longer waits for a 90 s round | 18 s instead of 100, twice |

## What limits it

One run in a fresh clone then took 720 s: installation 104 s, `make test` 217 s, the seeds 126 s and the integration tests 273 s.
Other tests shared the machine during its first two stages. The integration tests use 6,700 core-seconds, so 32 cores need at least 210 s for them. The installation
compiles the kernels on one core.

A Llama's `init` with one thread per core raised the load to 500 under 20 workers, and its tests timed out. It now sizes its threads to the model.

## After the table and the new orders

CI had grown to 1,236 s: installation 162, `make test` 336, the seeds 307 and the integration tests 431. The unit tests use 6,600 core-seconds and the
seeds about 9,000, so with the integration tests 32 cores need over 700 s however the stages are arranged. The simulator's profile is flat: its event loop has 9%, and no other function 3%.

| Change | Effect |
|---|---|
| The kernels compile in six processes | 28 s instead of 84, one run each |
| The seeds run at idle priority beside both test stages | Not measured alone. On hyperthreads they still slow the tests |
| The integration tests have their own environment, installed during `make test` | Takes 144 s off the critical path |

## Side by side

The next run took 963 s: installation 94, `make test` 332, and then the integration tests. On a loaded machine the unit tests used 6,850 core-seconds, the integration
tests 9,250 and the seeds about 6,500. Processes that the tests start had 10,800 of those; a server needs 1.4 s to import its modules and load its kernels.

| Change | Effect, in core-seconds on a loaded machine |
|---|---|
| Both test stages run side by side, and the integration extra installs from the start | The stages no longer end with idle cores. Not measured alone |
| The leader's crashes fork from one simulation | 50 to 23 for one case, with the same trace digest in each of its 39 runs |
| Triton's interpreter patches its language once per module | 114 to 78 for one of five cases |
| It omits overflow checks whose result it discards | 78 to 47 |
| The simulator memoizes signature checks and beacon hashes | Five seeds: 37.9 and 37.4 to 36.3 and 36.4, with the same traces |
| Installed packages compile on all cores | Moves 20 from one core to all |
| Every pytest session compiles `src` | Under `PYTHONDONTWRITEBYTECODE`, only `make test` had done so, and servers of other runs compiled each module at each start |

| Rejected | Measurement |
|---|---|
| Sharing set-up between seeds | Wrong guess: a seed's time is in about 128,000 callbacks and 12,000 messages, and 83% of it is in the interpreter |
| Higher thresholds of the garbage collector in the tests | 52.2 and 54.0 to 52.8 and 54.0 for 16 tests |
| Huge pages, or `malloc` for Python's objects | 38.3 each, against 39.8 in another minute: within the noise |
| conda-forge's Python 3.14 for the seeds | 34.3 and 32.2 to 30.7 and 27.2 for five seeds, with the same traces. In CI, a third environment would cost a third of that gain. It pays for long runs |
| Loading cached kernels without Numba's `refresh` | 0.24 s of a server's 1.37. It would make every node depend on which symbols a private function of Numba registers |

The remaining work is about 21,500 core-seconds, or 670 s on 32 cores after an installation of about 70 s.

**Measured.** The whole script took 971 s in a fresh clone, beside other jobs on about five cores: 83 s for the installation, 595 s for the integration tests and 780 s for `make test`.
The seeds get only idle cycles, so they ended last. The target of 720 s is **missed**, and the overlap gained nothing measurable against the earlier 963 s.
