# Files outside the data directory ended an aggregator

**Found** by independent tests of files, by models that had not written the code.

| File or variable | What happened | Now |
|---|---|---|
| A flipped bit in `dataset.txt` | Unnoticed, then every start failed | A scrubber restores it from memory or from the other aggregators |
| A damaged or missing `removed-chunks.bin` | Every start failed | It is written again from the signed order in the ledger |
| A flipped bit in `initial-weights/` | Repeated exits, and no repair | It is copied from the group, and verified against the manifest |
| `Copy of 0000000001.result` | Every start failed in `int()` | Only exact names count. Unknown files beside snapshots, sums and weights are no longer deleted |
| `AWS_PROFILE` | Every start failed | The archive's client reads no profile or configuration file |
| `http_proxy` | It received signed plaintext requests | A plain HTTP endpoint is reached directly |

The common cause of the first three was that they were read as configuration, whose errors end the process, although peers have the same bytes.
`https_proxy` still applies, because it sees only TLS, and some networks have no other way out.

The test suite also caught the health check's probe file in a directory of a later format, once on a loaded machine: the aggregator looked at `format`
only after loading its kernels. Its constructor now does.

**Tests.** `tests/aggregator/test_node_files.py` and `test_environment.py`. **Cost.** The scrubber also reads these files.
