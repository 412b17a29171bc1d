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
