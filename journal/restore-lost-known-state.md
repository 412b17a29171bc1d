# `restore` lost amendments, the optimizer's state, credit and probations

**Found by** independent tests of backup and restore and of the volunteer's tools, by models that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| A source that was added after `--draft` had raised `audit_rate` from 0.05 to 1, and the new run was signed with 0.05 | An existing `run.toml` was never compared with the ledger | `check_later_amendments`, as in `hand-over`. The draft also notes its round, from which `last_round` counts |
| A complete copy of a large run restarted the optimizer and the schedule | While later rounds are committed, a large stripe holds only the snapshot of an earlier final round | The download finds that snapshot, and applies the updates since. `backup` does the same. Without any state, `restore` needs `--reset-optimizer` |
| A key on probation was locked out | Every advisory that the ledger lacked counted as a ban | The first one gives an active probation. A volunteer's report still delivers a further offence |
| A key with a pending probation lost all credit | The inheritance used the rankings' filter of convicted keys | Every key passes on its credit, and only the rankings hide convicted ones |

**Rejected.** Letting an aggregator rebuild the state on request takes a second state in its memory, on a public endpoint. Using the snapshot's own state is inexact, and
the stripes' snapshots can be of different rounds.

**Cost.** Where the state is not held, `backup` downloads each stripe's snapshot and the updates of up to 64 rounds. If the schedule was amended, it also replays the ledger.
A banned key of which only an advisory survives is ranked in the successor until a volunteer reports its verdict.

**Tests.** `test_draft_that_lacks_the_amendment_of_a_further_source_is_refused`, `test_optimizer_state_is_derived_from_an_earlier_snapshot`, `test_optimizer_is_reset_only_on_request`,
`test_advisory_that_the_ledger_lacks_gives_a_probation_only_once` and `test_convicted_key_passes_on_its_credit_and_is_not_ranked`.
