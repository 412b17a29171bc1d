# Commands misjudged the run file

**Found by** an independent test of an owner's work, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| `plan` and the amendments ignored an edit of `[model]` or `text_file` | No manifest holds those names | `init` keeps the signed settings as `owner/signed-run.toml`. A run of 0.4.0 or earlier has no such record, so nothing can tell an edit there |
| They refused the unedited file after `init --from` with new data, and one with a `stripe_count` that `init` had raised | They compared the file's values before the derivation that `init` applies | They skip the token counts, and derive the stripes |
| `init --machine-report` measured a drafted Llama against the decoder | It sized the defaults and the options, and never read the file | It sizes the file, and edits the two chosen keys in place. Writing the file again would have dropped the owner's comments |
| `plan` needed three servers for a small draft, and put all disks on one | It assumed machines only for a large model | It does so for every unsigned draft without `machines` |

**Tests.** `test_plan_refuses_other_data_files_than_the_run_was_signed_with` and `test_plan_spreads_the_disks_of_a_draft_over_the_servers_that_it_needs` in `tests/cli/test_init_input.py`,
`test_init_sizes_a_draft_and_keeps_its_comments` in `tests/owner/test_work_sizing.py`, and `test_plan_accepts_what_init_derives_and_refuses_an_edit_of_the_model` in `tests/integration/llama/test_training_tokens.py`.
