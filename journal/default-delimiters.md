# The default start and end tokens of Transformers

**Found by** an independent test of an owner's work, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| Every document started with `!` and ended with `"` | `LlamaConfig` writes the ids 1 and 2 whatever the tokenizer, and `init` checked them only for a tokenizer from elsewhere | It checks every new model. A run that continues another keeps its certified delimiters, which its weights have learnt |
| `generate` said that the model has no start token | For a `config.json` without the ids it assumed none, and `init` 1 and 2 | Both use the same constants |

**Tests.** `test_default_delimiters_that_are_ordinary_text_are_refused` and `test_generate_takes_the_default_delimiters_like_init` in `tests/integration/llama/test_training_tokens.py`.
