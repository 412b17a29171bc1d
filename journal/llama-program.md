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

Two more ten-round runs of `llama_run` ended at losses of 2.102 and 2.119, against 2.098 before. Their disputes took
about 2.5 and 5 minutes on a busy machine, while a contribution takes some tens of seconds. By default the
re-execution therefore decides, and there is no tile proof. The default stays, because any wait for the game
is time that a cheater can buy.

### Repair

Aggregators first only reported a damaged chunk, and only when a client asked for it.

| Option | Why not |
|---|---|
| Replace a whole file, as `export` does | One chunk that nobody has blocks the other 16,383, and a rename leaves the hard links damaged |
| Repair only on a read | A pass over 10 TB takes months, so all copies can decay unnoticed |
| **Scrub, and overwrite single records** | Chosen. A record carries its proof, so a torn write is only more damage |

A repair and a takedown both write in place, so they share a lock, and the repair checks the removed chunks again
inside it. Two aggregators that lack the same chunk would wake each other with every request, so a shard whose
repair failed waits for the scrubber's interval.

## Other head widths

Heads were 64 wide, which excluded Llama 2 and every Llama 3 above 1B. The arithmetic needed only the width from
the tensors' shapes, and `1 / sqrt(width)`, which is exactly the earlier 1/8 at 64. A new program version would have
needed both versions installed. Instead a recipe omits the two new settings at their defaults: the recipe, the graph and the
program's digest of a run with heads of 64 are unchanged. Widths such as 80 or 96 would need masks in four Triton kernels.

I expected that to be all, but `init` still refused Llama 3.2 3B and 3.1 8B: the proof of `gather_rows` had 5.2 MB.
The embedding is cut from the flat weights in tiles of 32 x 8 at those widths, so a column strip has 4,008
tiles. One more `copy` to tiles of 128 x 2 solves it, and is added only where `init` refused the graph before.
Attention at a width of 128 and 4,096 positions still exceeds the limit, and is refused.

## The GPU

No GPU was available, then or in a later series of requests. Without one, these checks passed:

| Check | Result |
|---|---|
| Triton's interpreter, both matrix kernels | The CPU's digests |
| The prototype's emulator of compiled PTX (not kept), sm_86 and sm_90, two steps from initial, zero, maximal and mixed weights | The CPU's digests; no inexact opcode or contracted multiply-add in 47 specializations each |
| Live tensors of a 1.2B step on 4,096 tokens, counted on meta tensors | 21.6 GiB, without the CUDA context and fragmentation |

None of them can show a race or a driver's fault. Sampled tiles would miss a rare one too, and a single wrong element
convicts, so a GPU's self-test also compares a whole one-layer step with the CPU.

Encoding still runs on four CPU threads, and may matter beside short GPU contributions.
