# `init` trained another model or text than it was given

Found by an independent test of models, by a model that had not written the code. It compared each run with Transformers 5.17.

| How it showed | Cause | Fix |
|---|---|---|
| Round 1 had the weights of an older revision | Shards were found by a glob, and the last file won | The files are those of `transformers_weights`, `model.safetensors` or the index, as in Transformers. A Hub download fetches just those, from one revision |
| A trained `lm_head.weight` was dropped | `tie_word_embeddings` was trusted | Refused if the two matrices differ. The configuration and the weights contradict each other, and only the owner knows which is meant |
| Another loss than in Transformers | The `llama3` scaling had another default length | The same precedence as in Transformers, also for an empty `rope_scaling` |
| Tools vanished from prompts | `additional_chat_templates/` was not copied | The templates move into `tokenizer_config.json`. A subdirectory would need another manifest format |
| A space before every 32 Ki characters | Each passage was encoded as a new text, with the tokenizer's prefix space | Later passages use a copy of the tokenizer without that step |
| Validation data was trained on | A glob dropped the directories that it matched | They are expanded. A broken link is an error |

Two leads of later independent tests are refused too: an unreadable data directory, which `glob` skipped, and a `--tokenizer` in which
the configuration's start or end token is ordinary text.

An adapter beside the weights is refused, and `auto_map` is removed from the tokenizer's configuration as from the model's.

For the prefix space I also considered encoding a sentinel before each passage and dropping its tokens. A merge across the
sentinel would then drop real text.

**Cost.** A `--data` glob that matches a directory now trains on its files. Shards without their index are refused.

**Test.** `tests/integration/llama/test_model_fidelity.py`.
