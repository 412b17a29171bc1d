# A takedown searched for another field than the run's

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** A run read the key `content`, and each row also had an excerpt under `text`. Excluding and removing a row succeeded, and left its last 14,000 characters in the dataset.

**Cause.** `--text-field` defaulted to `text`, and no page mentioned it.

**Fix.** It defaults to `model.text_field` of `run.toml`. The manifest does not record the field.

**Test.** `test_a_takedown_reads_the_text_field_of_its_run` in `tests/integration/llama/test_model_fidelity.py`.
