# Four tests on real processes failed in one CI run

**Found by** CI, on a commit that had passed on another machine. It ran 13 workers of the unit tests, 24 of the integration tests and the simulator at once on 32 cores.
Nine copies of three of these tests on four cores reproduced their failures. CI's output was cut, so for the dashboard and the lineage these are the causes that reproduced, and not certainly CI's.

| Test | Cause | Fix |
|---|---|---|
| A dependency that passes the self-test | [A bug of the referee](stale-doubt-of-the-referee.md) | In the product |
| The live dashboard | [Two bugs of the dashboard](presumptions-on-the-dashboard.md) | In the product |
| Gateways follow their replica | It connected right after `SIGKILL`, so the node could still hand that connection to the ending gateway | It waits until the killed processes are gone |
| One lineage under a crash at every write | Each run has about 200 crashes, one after the other, and a restart spent 2 s of CPU time on imports. Alone on two cores it needed more than its 600 s | The crashing replica imports once and forks, and stays down for the supervisor's 1 s. On two cores it takes 367 s, mostly waiting. Its limit, crash points and checks are unchanged |

**The stages of `.ci/run` now take turns.** Every node has a session of its own, and with the kernel's `sched_autogroup_enabled` each session gets an equal share of the cores.
All test workers and the simulator therefore shared one such share against hundreds of nodes.
