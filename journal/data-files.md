# Which files `init` trains on

**Problem.** `init --data DIRECTORY` took every file that was not JSONL or Parquet as one text document, and said nothing
about it. On a cloned dataset repository it exited with 0, and the dataset card and a Git LFS pointer were training tokens.
Files were opened only in turn, so a last file that `zstd --long=31` had written failed after all others were tokenized.
An unreadable `lost+found` failed the command, and so did `NaN` in a JSON field that the run does not use.

## Selecting

| Option | Outcome |
|---|---|
| Only known suffixes | Rejected: corpora of `.md`, `.py` or names without a suffix are real, and 0.3.0 documents them |
| Only a listing | Not enough: the default would still train on the card |
| Skip a short list of metadata names unless `--data` names the file, and list what was skipped | Chosen. The list extends the one that `datasets` ignores |
| Also refuse a pattern that matches JSONL or Parquet and other files than `.txt` | Chosen. No list of names covers loading scripts and pages, and a glob resolves it |

CSV was read as one document with its delimiters and other columns. It is now refused; reading it would need a dialect.
A repository's test split is still training data unless `--validation-data` names it. The listing shows it.

## Checking

Reading the start of each file would find pointers and wrong formats, but not a cut download, which is the common damage.
`init` therefore reads everything once. That ran at 177 to 226 MB/s of uncompressed JSONL on one core of a shared machine, or 5 s per GB,
against 12 CPU minutes per GB of tokenizing. `plan` skips it.

## Libraries

| Part | Tried | Chosen |
|---|---|---|
| Zstandard | PyArrow cannot raise its window limit of 128 MiB | `backports.zstd`, the standard library's module of Python 3.14 |
| bzip2 and xz | PyArrow fails on an empty bzip2 stream, and `bz2.open` stops silently at a damaged stream header | One decompressor per stream, in 25 lines |
| JSON | msgspec validates the fields that it skips, and refuses `NaN` | `json`, with only the text field checked for UTF-8 |

57 variants of a JSONL and a text file (line ends, byte-order marks, spaces, other scripts) gave the file's own text or an error that names the line.
