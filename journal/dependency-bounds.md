# The allowed releases of dependencies did not all work

Found by independent tests of models and of orders, by models that had not written the code.

**How it showed.** After `pip install ".[llama]"`, every `init --model` crashed, because pip took `tokenizers` 1.0.1, which lacks
the methods that `init` calls. With NumPy 2.0, a volunteer passed its self-test and then raised `BufferError` in every round.

**Cause.** Tests install from `requirements.lock`, so nothing had ever run at the bounds of `pyproject.toml`.

**Fix.** I installed the package in two clean environments, with every direct dependency at its lower bound and with the newest
allowed releases. The newest PyTorch that I could install was 2.14.1.

| Dependency | Bound | Why |
|---|---|---|
| `tokenizers` | `>=0.22.1,<=0.23.3` | 1.0 has another API, and no test has run a later 0.x. 0.20 cannot be installed with `huggingface-hub` 1.0 |
| `numpy` | `>=2.1` | 2.0 exports no read-only array through DLPack |
| `msgspec` | `>=0.20` | New: with 0.19, every `init` crashed, because `inspect.is_struct_type` is missing |
| `rich` | `>=14.3` | New: earlier releases print an empty line to standard error for a disabled progress bar |
| `httptools` | `>=0.7.1` | The index that I used had no 0.7.0 |

In both environments, `init` imported SmolLM2-135M-Instruct from the Hub. A small Llama then trained two rounds and was fetched,
exported, re-executed and handed over, and the locked environment re-executed both exports too.

Both reached the same checkpoint digest. Most fast tests also passed in both. With the newest Hub client, the download first
failed with "timeout is too large": the machine's `HF_HUB_ETAG_TIMEOUT` exceeded what `epoll` takes, and a lower value worked.

With `typer` 0.16, `--help` imports a module that a test of start-up time forbids. It works, so that bound stays.

**Test.** `tests/integration/test_dependency_bounds.py` runs `init` with the lowest allowed `msgspec`, `numpy` and `tokenizers`, and with the newest `tokenizers`.

The bound was `<1` at first. The test then installed whatever the index listed last, so a new release could fail an unchanged
commit, and reached users untested. Both ends are now exact releases, which the test requires and installs as wheels. It needs the
index only for those files, as the installation before it does. The cost is that a later `tokenizers` needs a release of this package.
