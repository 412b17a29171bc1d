# `join` and `audit` ended wrongly

**Found** by two independent tests of clients, by models that had not written the code.

| What happened | Cause | Fix |
|---|---|---|
| `audit --round` called a correct contribution wrong and exited with 0, after the referee had convicted its own key | It never read the verdict | It reports the ledger's verdict, null if there is none, and exits with 1 if its key is convicted |
| A rollback between two reads of the start-up check ended `join` | `EpochSupersededError` was not retried | The check, and `audit --round`, read again |
| A signal in the first second killed the process | Handlers were installed after the imports | The entry point blocks both signals until the event loop handles them |
| A stop with a closed pipe gave status 1 | The summary was printed unguarded | A failed summary is dropped |
| `audit --round` died of SIGTERM | It had no handlers | It shares those of `join` |
| A stop before the first poll reported 0 credited rounds | The view started from zeros | Unknown totals are null |
| `connect_run([])` hung | A call without nodes never ends | `ConfigurationError` |
| A silent server was given up after 30 s, not 15 | The timeout started at the first failure | It counts from the last progress, unless the process itself was paused |
| `/v1/openapi.json` had no `Cache-Control` | Omitted | `no-store` |

The first version of the verdict took any fraud proof at the slot for proof of a fake, also one against the
auditor itself. An independent review by a model showed that on real processes. Only the executor's own
conviction or advisory counts now.

A signal during the interpreter's own start, before the entry point runs, still ends the process.

**Tests.** `tests/cli/test_volunteer_results.py`, `test_participant_view.py`,
`tests/client/test_session.py` and `test_start_checks.py`.
