# Volunteers failed to follow a hand-over

**Found** by independent tests of volunteers, orders and files, by models that had not written the code.

| What happened | Cause | Fix |
|---|---|---|
| After a repeated `hand-over` with other ports, waiting volunteers polled the first address forever, silently | One connection attempt without a timeout | After each 10 s of failure they report it and ask the old run for its latest order |
| A follower of a discarded successor could never join the replacement | `*.successor` was trusted for good | While a successor fails, at the start or later, the client asks its predecessor. It also tries a run that has taken over the URLs |
| A volunteer with the successor's plug-in release could not get past the old run | The self-test preceded the first poll | If the self-test fails and the run has been handed over, `join_run` follows. A complete run needs no reference check |
| With both keys restored but not `*.successor`, `join` waited at the stopped old nodes; a damaged file ended every start | Only that file held the successor's invite | The successor's key file holds its invite. `*.successor` only chooses among several, and a damaged one is written again |
| One replica's refusal of the claim ended `join` with "The run is complete" | `invalid` was final, and not printed | It takes two replicas, and is printed |
| `audit --round` checked the successor's round and called the old run's fake correct | `join_run` always took the latest run, and the report named none | After a hand-over the command needs `--run`, and it always names the run |
| "The run is in epoch 0, after a rollback" | The view kept the old run's values | They are reset for each run |
| One flipped bit in `*.headers` ended every start | The error was not caught | It is reported, and the file is replaced as a missing one would be |

For `audit --round`, defaulting to the invite's own run was the alternative. A script for release 0.2.0
would then silently check another run than before, so the command refuses instead.

For `*.headers`, skipping all open slots was the alternative. A run with one host could then never seal
its round. The remaining risk needs a varying result, a restart during its upload, and the damage.

**Limit.** A volunteer that restores only the key from before the hand-over, after the old nodes have
stopped, holds nothing that names the successor's address. It follows if the successor has the old URLs.

**Cost.** A successor's key file has a new record kind, which release 0.2.0 cannot read. Directories of
that release open unchanged.

**Tests.** `tests/client/test_succession.py`, `test_signing_history.py`, and in `tests/cli`,
`test_volunteer_results.py` and `test_participant_view.py`.
