# A small last file was held out entirely

**Found by** an independent test of an owner's work, by a model that had not written the code.

**Symptom.** With `--data general --data domain.jsonl`, none of the 100 documents of the second file was trained on, although `init` listed it as training data. The decoder did the same with `--text`.

**Cause.** The held-out part is the end of the concatenated files.

| Option | Verdict |
|---|---|
| Hold out the end of each file | It splits documents, which a takedown then does not find |
| Hold out every twentieth document | A text file is one document, and every successor would measure its loss on its parent's training data |
| Move the largest file to the end if the last one is small, and hold out at most half of it | Chosen. One file, or a large last one, gives the same dataset as before |

`init` names the file. The decoder's program fixes its held-out tenth, so there it still covers whole files if none is a tenth of the text. A Llama holds out at least one window, however small the files are. With only small files it holds out little more, so such a run needs `validation_data` for a steady loss.

**Tests.** `test_no_file_is_held_out_entirely` in `tests/integration/llama/test_training_tokens.py`, and `test_a_small_last_text_file_is_not_held_out` in `tests/owner/test_added_data.py`.
