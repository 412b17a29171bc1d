# `data add` made the held-out files training data

**Found by** an independent test of an owner's work, by a model that had not written the code.

**Symptom.** The owner passed the run's data directory again, after a new file had arrived. The validation file and the first file became a new dataset, so every later loss was measured on training data.

**Cause.** The command compared only the roots of whole datasets, and a Llama's first dataset also holds the model's files. It asked for the confirmation before it listed what a glob had matched.

| Option | Verdict |
|---|---|
| Leave out the paths of `validation_data` | It misses a copy, another format, and the held-out end of the first file |
| Record each file's digest at `init` | Existing runs have no such record |
| Search the run's datasets for the new files | Reads terabytes to add megabytes |
| Refuse if any held-out window occurs in the new data | A shared system prompt or licence would refuse unrelated data |
| Search the new data for 256 samples of the run's | Chosen |

A sample that is found aligns a new file with the run's data. The file is refused if its first and last 512 bytes are there too, which no boilerplate causes. Merged files are refused if they hold over half of the
samples of the held-out data or of one dataset. A file that no sample hits is missed: below about 1% of its dataset.

**Tests.** `test_data_add_refuses_files_and_held_out_text_that_the_run_has` in `tests/owner/test_added_data.py`, and `test_data_add_refuses_the_runs_own_files` in `tests/integration/llama/test_training_tokens.py`.
