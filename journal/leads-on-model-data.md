# Four leads on model data and deployment

**Found** as leads by independent tests, by models that had not written the code.

| Lead | Finding | Outcome |
|---|---|---|
| `init` refuses a `.bz2` file with an empty stream between two others | PyArrow's decompressor fails on it | Fixed later: see [the data files](data-files.md). I tried Python's `bz2.open`, but it silently drops everything from a damaged stream header on, which is worse. Its private `_compression.DecompressReader` gets both cases right, but is no API. `cramjam` reads the file, but has no reader that streams. |
| For SmolLM2, `AutoTokenizer` gives other tokens than the run's | Transformers 5 drops the `Digits` step of `tokenizer.json`, also for the original model | No change: a run follows the model's own file, as `PreTrainedTokenizerFast` does. With Transformers 5.17, 31 of 2,608 paragraphs of the default text differed, such as at two spaces before a digit. The model's summed loss on them was 5,060 nats with the file's tokens, and 5,124 with the others |
| Deploying a successor by the manual on the same machines overwrites the old node directories | Both runs have the same node names | The manual asks for other directories. No test covers that |
| A default `replay` of a Llama needs PyTorch, and reports that before a missing file | It repeats the referee's audits | The manual says so |
