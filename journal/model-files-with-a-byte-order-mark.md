# `init` signed model files that Transformers cannot read

**Found by** an independent test of clients and connectors, by a model that had not written the code.

**Symptom.** With a byte-order mark in `tokenizer_config.json`, no checkpoint of the run loaded. With one in `generation_config.json`,
Transformers silently used other end tokens. A repaired checkpoint failed `verify`.

**Cause.** `init` skipped the mark when it parsed a file, or did not parse it, and signed the original bytes.

**Fix.** The one function that reads model files drops the mark, and refuses JSON or a template that is malformed or not UTF-8. A hand-over reads
the parent's files through it, which repairs the successor of such a run.

**Tests.** `test_a_byte_order_mark_is_not_signed` and `test_a_model_file_that_transformers_cannot_parse_is_refused`. There is no cost.
