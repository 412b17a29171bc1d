# A loss in the archive, together with a further fault

The first four were **found** by an independent test of the servers, and the last by reading in an earlier one, by models that had not written the code.

| What happened | Cause | Fix |
|---|---|---|
| Replacing the members during an outage of the archive deleted every copy of the updates that read removed data | They came only from the archive, and the metric ignored them | They come from a peer first, and `incomplete_final_rounds` counts them |
| A replacement skipped the parities of paused peers, and reported that it lacked nothing | A silent peer counted like one without a parity | The round stays incomplete until a majority has answered |
| A round whose archived sum was lost was restored on the disks, but never archived again | The archiver yielded to the index of a sum that no longer existed | It yields only if the sum's blocks are there |
| A lost group ignored an intact sum whose index was lost | Only blocks of updates were read without an index | Those of a sum are too |
| With an archive, a start counted a round as complete although its only local update file was missing | Any result file sufficed | The start reads the index, unless a parity shows that the round was archived |

**Cost.** A start reads one index per round that has no parity, or per round with retention.

**Tests.** The last six of `tests/aggregator/test_parities.py`.
