# Six leads on the owner's commands

**Found** as leads by independent tests, by models that had not written the code. Four were reproduced with the commands, the third with an injected loss.

| Symptom | Cause | Fix | Test in `tests/owner` |
|---|---|---|---|
| After a refused `data exclude`, `init --from --parent-directory` refused that data, without an override | The hashes are saved before the order, and count if the parent lists no exclusion | A refusal deletes the files that the command created | `test_a_refused_exclusion_refuses_no_continuation` |
| A permanent notice recommended a missing or withdrawn round | `withdraw` compared it only with its own range | Without `--output`, it asks the ledger | `test_a_withdrawal_recommends_no_missing_or_withdrawn_round` |
| `submit` of a saved removal erased data that replay needed | Only `data remove` looked for the readers' updates, which can be lost afterwards | `submit` looks again, unless the removal is applied | `test_a_saved_removal_is_refused_once_a_reader_cannot_be_replayed` |
| After a rotation with a clock that was ahead, and a restore, the new rotation had a lower [generation](key-generations.md), which volunteers refuse | Only the run directory knew the number | `amend keys` also keeps it in the user's state directory | `test_rotation_exceeds_a_lost_one_whose_clock_was_ahead` |

An independent test of these fixes found a regression: two equal exclusions shared their file of hashes, so the refused one deleted that of the confirmed one.
Each command now has its own (`test_a_refused_exclusion_keeps_the_hashes_of_a_concurrent_one`). `submit` also lacked the check of the recommended round
(`test_submit_checks_the_recommended_round_of_a_new_withdrawal`).

**Open.** An exclusion that was signed with `--output` and never applied has [its own entry](unlisted-exclusions.md).

On another computer, the lower generation remains, and its test is expected to fail. Only the volunteers then know the lost generation, and a lower one looks to them
exactly like a replaced key. A rotation after that time works, as does deleting their `*.generations`.

**Cost.** Submitting a removal needs one member of each aggregator group. The first version asked every member, and so failed
while one was down, which `tests/integration/test_takedown.py` showed.

| Lead | Why nothing changed |
|---|---|
| `amend schedule` accepts `peak_rate = 0` | It does what it says: the weights stay as they are until the next amendment |
| Order numbers of 16 digits in JavaScript | They are below 2^53 until the year 2255, and signing refuses a higher one. On real processes, the Node.js verifier accepted an export with a key replacement, and Node.js read `last_order_number` exactly |
