# The llama program

## One definition, four uses

A step must run fast on a CPU and on a GPU, one operation at a time for a party, and on one tile for the referee.
`model.py` states it once against a backend, and the tracer is the backend that records operations. The
arithmetic is that of an earlier prototype, whose gradient had a cosine of 0.990 with float32 autograd on
SmolLM2-135M, and 0.35 if the logits' gradient had 8 bits instead of 16.

The weights and both moments are three flat vectors. A step then commits to three digests and not to one per tensor,
and a stripe is a slice. They stay on the device and are overwritten in place: at 1.2 billion parameters they
take 14.8 GB, which neither fits twice on a 24 GB card nor can be copied to the host for each step.

## Values that are not finite

IEEE 754 leaves the bits of a NaN, and the integer for a float out of range, to the machine. The options were to
canonicalize them in every kernel, to declare an error, or to make them unreachable. The last costs two
instructions at the end of a matrix product: weights saturate at 2^7 and linear layers at 2^20, which bounds all else.
Tests run all-zero, all-maximal and random int32 weights. Two liars can still agree on unreachable inputs, so the
referee checks every intermediate of a tile and rejects the witness at the first such result, before it is read.

## Adam and top-k

Hosts keep no optimizer state. From zero variance, Adam's first steps have the same size for every weight, so
top-k cannot tell large gradients from small ones. Starting the variance at the mean square of a clipped gradient
makes early steps grow with the gradient, and fades within some tens of steps.

SmolLM2-135M, four hosts, two steps of 256 tokens, top-k both ways. One run each, from a loss of 2.384 on 8 windows:

| Initial variance | `rate_shift` | Round 1 | 3 | 6 |
|---|---|---|---|---|
| 0 | 7 | 2.374 | 2.361 | 2.424 |
| 0 | 9 | | 2.367 | 2.347 |
| 1 / parameter count | 7 | 2.345 | 2.607 | 2.503 |
| **1 / parameter count** | **9** | 2.348 | 2.307 | 2.289 |

Even 7 damages the pretrained model, so the codec's usual 5 was not tried. Long contributions were not compared.
Updates are in units of the learning rate, because a step of 0.0001 is only 6.6 units of Q16.

## Data

| Layout | Why not |
|---|---|
| Raw shards and a file of tree nodes | Several reads per chunk, and a cache of upper levels in each client |
| One file per chunk | A billion files for 10 TB |
| **Each chunk with its proof** | Chosen. It costs 32 bytes per level: 7% at 1 GB and 12% at 10 TB |

The tokenizer and the configuration are the dataset's last bytes, so serving, mirroring and exporting needed nothing new.

A first ten-round run on a build without `RecordLateLoss` never logged its last loss: the round was final before
the referee had evaluated it.

## The GPU

No GPU was available. Without one, these checks passed:

| Check | Result |
|---|---|
| Triton's interpreter, both matrix kernels | The CPU's digests |
| The prototype's emulator of compiled PTX (not kept), sm_86 and sm_90, two steps from initial, zero, maximal and mixed weights | The CPU's digests; no inexact opcode or contracted multiply-add in 47 specializations each |
| Live tensors of a 1.2B step on 4,096 tokens, counted on meta tensors | 21.6 GiB, without the CUDA context and fragmentation |

None of them can show a race or a driver's fault. Sampled tiles would miss a rare one too, and a single wrong element
convicts, so a GPU's self-test also compares a whole one-layer step with the CPU.

Encoding still runs on four CPU threads, and may matter beside short GPU contributions.
