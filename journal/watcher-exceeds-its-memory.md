# A watcher exceeded the memory with which it admitted its samples

**Found by** an independent test of the clients, by a model that had not written the code.

**Cause.** `watch` planned its samples like a volunteer, and left out the weights, optimizer state and sums of its own checks. Nothing compared those with the limit.

**Fix.** They are counted first. If they do not fit, `watch` names the need and exits. The samples get the rest, or are left out with a message, as before.

These are the peaks of anonymous memory for three rounds of a Llama of 28 million parameters, in GiB and one run each. The limit was shown to the process, and not enforced.

| Limit | Before | After |
|---|---|---|
| 0.45 | **0.86**, without samples | Refused: it needs 0.91 |
| 1.11 | **1.47** | 0.86, without samples |
| 1.5 | 1.47 | 0.86, without samples |
| 1.85 | 1.37 | 1.36 |

**Cost.** The estimate assumes that a sample and the checks peak together, with the widest sums. A limit between 1.5 and 1.83 GiB loses samples that fitted here.

**Test.** `test_tensors_and_samples_share_the_memory_limit`.
