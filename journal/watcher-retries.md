# A watcher left its retries to its caller

**Found by** an independent test of verification, by a model that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| With wrong bytes from one of three aggregators, `watch --once` always exited with 5 | A check raised after one server's answer, and `--once` does not retry. Entries and certificates had the same flaw | Each check tries every member or replica before it raises |
| While certificates failed, a run of 3 rounds counted 7 checked sums. That surplus hides withheld rounds from the documented alert | The tensor checks counted, and were repeated with the certificate's | A round's counts are added once, after its last check |

**Cost.** If every aggregator sends wrong updates, one attempt downloads them once per member.

**Tests.** `test_one_wrong_server_fails_no_attempt` and `test_failed_request_for_a_certificate_counts_no_check_twice` in `tests/watch/test_watcher.py`.
