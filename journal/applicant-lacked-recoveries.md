# An approved applicant ended after a restart or with a full disk

**Found by** an independent test of the volunteer's client, by a model that had not written the code. It reproduced the first three rows, and read the others in the code.

| How it showed | Cause | Fix |
|---|---|---|
| After it had moved to a successor's queue, a restart asked only the old run | The locations were only in memory | An `.application` file holds them, with a `--url` that has answered |
| A restart during an outage ended after 15 s | Each process took itself for a first start | That file, or saved URLs, show an earlier answer |
| A full state directory ended it at the approval | The writes were not repeated | The approval stays in memory until they succeed |
| A damaged `.approval` file ended it | The error was passed on | The run repeats the approval |
| Two hand-overs that name each other's URLs made it spin | No delay after a hand-over | One second |

**Cost.** One small file, and one second per hand-over.

**Tests.** `tests/client/test_applicant_recovery.py`.
