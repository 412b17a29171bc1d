# The costs of a Llama contribution outside its steps

**Problem.** At 1.2 billion parameters, a contribution or audit spent an estimated 4 to 5 s outside the GPU's steps, and a first start minutes. No GPU
could be had, so every figure here is of the host's side, from single runs on a loaded Xeon. **The sum on a GPU is not measured.**

| Cost | Before | Change | After |
|---|---|---|---|
| The `balanced` encoder | 4.7 s on four threads, after a download of 4.9 GB | A kernel selects the entries, and the CPU only writes the records | A download of 37 MB (counted) |
| Two uploads of the base weights | One thread, through pageable memory | Eight threads copy segments of 16 MiB to pinned memory | Not measured |
| Rehashing the base weights | 1.2 s | Eight threads | Not measured |
| Tracing the graph | 0.13 s and 4 MiB per local step, on the event loop, again at each change of `local_steps` | Steps after the second declare their inputs and outputs, and are traced only for a dispute | 4.1 to 0.17 s at 32 steps |
| Compiling kernels for the run and the probe | 102 s, of which 91 for 42 variants of `quantize_rows_kernel` | Its column stride is a run-time argument: 20 variants | 44 s |
| A dispute's main memory | 38.7 GiB (counted) | Values of 32 MiB and more go to unnamed files | 5.2 GiB, and 32 on disk (counted). Measured at 135M: 3.65 to 1.18 GiB, in 21 s instead of 19 |

The run-time stride makes those kernels' binaries up to 18% larger, without spills. Measure that first on a GPU.

## Rejected

| Option | Reason |
|---|---|
| The selection in PyTorch's integer operations and `topk` | About 25 passes over the update, and temporaries that an 8 GB card lacks |
| Keeping the base weights on the GPU for the encoder | 4.6 GiB, which only cards above 24 GB have to spare |
| A stream for each uploading thread | A race could pass the self-test. The threads overlap only their copies in main memory |
| Writing a trace through its mapping | A full disk would end the process with SIGBUS |

## Missed: 22 GiB for the host of an 8 GB card

It needs 26.0: 14.6 pinned, 9.2 for two versions of the weights, and 2.2 for the process. The target assumes one version. The second option below was [built later](low-memory-step.md#two-passes-instead-of-a-stored-gradient).

| Option | Why not |
|---|---|
| One version | An audit holds the previous round's while the next is derived. Deriving its stripes on demand changes `Weights` for every program |
| A second backward pass instead of stored gradients | Saves 3.6 GiB, but costs 75% more arithmetic on the cards that already set everybody's pace |
| Storing each gradient's int8 operands | Saves 1.3 GiB at 4,096 tokens |
