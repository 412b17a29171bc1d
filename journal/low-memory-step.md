# A Llama step for small GPUs

**Problem.** At 1.2 billion parameters, the weights, two moments and the gradients are four float32 vectors of 4.6 GiB. A step of 4,096 tokens
had 21.6 GiB of live tensors, and a dispute's `update_weights` 23.0. Cards of 8, 12 and 16 GB could not take part at any batch size. A host's
result must be the same bytes on every card, so the usual remedies do not apply:

| Option | Outcome |
|---|---|
| Microbatches with accumulated gradients | A weight gradient's rows share one scale over all tokens, so the bytes change |
| 8-bit or bfloat16 moments | Another program, which every host would have to run |
| Applying Adam to each layer during the backward pass | The clip factor needs every gradient first |
| Moving and recomputing values, and slicing only along axes that share no scale or sum | Chosen |

## What each part gains

Peak live tensors in GiB, counted by running the GPU's functions on tensors without data. `test_low_memory.py` keeps the estimate that selects a variant within 15% above that count.

| Tokens per step | 1,024 | 4,096 | 16,384 |
|---|---|---|---|
| Before | 19.45 | 21.65 | 41.48 |
| Recomputing layers, and the head in slices | 19.47 | 20.68 | 26.01 |
| And the moments in main memory | 10.26 | 11.47 | 16.80 |
| And the gradients and the layers' inputs | 5.66 | 6.12 | 9.20 |

The head is sliced by tokens for the logits and the input's gradient, and by vocabulary for the weights' gradient. Recomputing alone gains little at
4,096 tokens, but that is the difference between fitting a 24 GB card and sending 20 GB over PCIe per step.

With the CPU's functions, the last variant gave the earlier digests for two steps of 1.2B at 4,096 tokens, and every variant did at 135M and 128 tokens.

## Choices

- **One stream.** A prototype overlapped uploads, Adam and downloads on three streams, which could halve the transfer time. No GPU was available to test
  it, and a rare race would pass the self-test and then convict an honest host. The order of one stream needs no such test. Overlap is worth trying on hardware.
- **Segments of 32 MiB.** PyTorch rounds pinned allocations up to a power of two, so a 4.6 GiB vector would take 8. The prototype
  registered its own memory with CUDA, and served one execution at a time. Segments of exactly 2^25 bytes waste nothing, and PyTorch's allocator then
  does the pooling and waits for pending copies.
- **The variant is part of the device's name.** It is fixed before the self-test, and reaches a referee's workers unchanged. Choosing it per execution
  would let an untested variant sign.
- **Disputes** run the four elementwise operations on whole vectors segment by segment, and create constants on the CPU.

## Two passes instead of a stored gradient

With the gradients in main memory (commit a026b91f), an 8 GB card's host needed 26.0 GiB against a target of 22: 14.6 pinned, 9.2 for two versions of the weights, and 2.2 for the process.

| Option | Main memory | Outcome |
|---|---|---|
| One version of the weights | 21.4 | The host's slot, audits and disputes would have to exclude each other, in three modules, and each switch costs passes over 4.6 GiB |
| The second version in a mapped file | 21.4 | 4.6 GiB of writes per round, or 4.7 TB a day at 90 s, on a volunteer's SSD |
| A first backward pass for the norm, and Adam during a second | 22.4 | The tied head's gradient must wait for the embedding's. The moments' hash also needs increasing order |
| **The second pass in parameter order** | 21.9 | Chosen. The first pass saves each layer's output gradient (0.5 GiB), so the layers are independent. The head's rows are computed with the embedding's, slice by slice |

The table at the top rejected "Adam during the backward pass" too early: the clip factor needs every gradient's norm, but not the gradients.

It takes about 1.7 times the matrix products, and 23 GB over PCIe instead of 34. By the data sheets, that is a gain on PCIe 4.0 x8 and about even on x16; nothing was timed on a GPU.
The first version had 6.41 GiB of live tensors on the device, which missed 7 GiB with the allocator's share: the hashers' leaves existed while the logits were computed again. Keeping the logits' gradient from the
first pass, and summing the embedding's gradient in slices of 512 columns, gave 6.24 (5.42 at 1,024 tokens, 9.53 at 16,384).
With the CPU's functions it gave the stored digests of two steps at 135M, and at 1.2B with 4,096 tokens.

The 8% for the allocator and the 2 GiB for CUDA's libraries are guesses.
