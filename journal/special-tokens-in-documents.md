# Chat transcripts were trained with their special tokens spelled as text

**Found by** an independent test of an owner's work, by a model that had not written the code.

**Symptom.** `<|im_start|>` became seven tokens. After 19 rounds on SmolLM2-135M-Instruct, the loss on held-out conversations was 1.47 as spelled and 2.42 with the real tokens, and the model no longer ended its turn.

**Cause.** `load_tokenizer` set `encode_special_tokens`, which suits scraped text. The manual promised the tokens of Transformers, and `generate` used those.

| Option | Verdict |
|---|---|
| Refuse such documents until a new key says whether they are tokens or text | One stray `</s>` would stop `init` of a crawl, and `data add` would need the key too |
| Tokenize as Transformers does | Chosen. It is what the manual says, and needs no setting |

A document that spells its start or end token gets no second one. Stored datasets keep their bytes, so a takedown searches for both spellings: a special token can swallow the line break beside it.

**Cost.** A special token's name in scraped text now is that token, as in other pipelines.

**Tests.** `test_special_tokens_are_those_of_transformers` and `test_a_document_is_found_in_a_dataset_that_spells_its_special_tokens` in `tests/integration/llama/test_training_tokens.py`.

## Two faults of that fix

An independent test of the change, by a model that had not written it, found both.

- **A hand-over published excluded chats again.** The successor's tokens differed from those that a run of 0.4.0 had excluded and hashed. If the files hold an added token, `hand-over` and `init --from` after an exclusion, and `data add`,
  now also check the former tokens. That tokenizes such files twice. Keeping the former spelling in a lineage would have left its chats wrong for good.
- **After 32 Ki characters, no turn got its prefix space.** The tokenizer of a later passage lacks that space, which the library adds after each special token too. It now reads a passage only up to its first added token.

Their tests are `test_chats_that_a_run_has_spelled_and_excluded_stay_excluded` and `test_a_chat_of_several_passages_has_the_tokens_of_its_whole_text`.
