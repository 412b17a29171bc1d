# A verified checkpoint pointed to remote code

**Found by** an independent test of the clients, by a model that had not written the code.

**Symptom.** `custom_pipelines` and `attn_implementation` of the base model reached the certified `config.json`. Transformers then asked to run a third party's code, or failed to load a kernel.

**Cause and fix.** Only `auto_map` was removed. Those keys now are too. A list of allowed keys was rejected, because it would drop what later versions of Transformers add. The base model's `added_tokens.json` is now certified too.
Checkpoints of existing runs keep their files, which the manifest fixes.

**Test.** `test_the_configuration_names_no_code` in `tests/integration/llama/test_training_tokens.py`.
