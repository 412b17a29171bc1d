# A GPU's self-test left most of a contribution unchecked

**Found** by reading. `join` selects a GPU by itself. Its self-test compared only the first step of one
layer with the CPU. Later steps, which read Adam's state, and the conversion to the update ran only at the
small shapes of the program digest. Nothing ran at the full depth, where offsets are largest.

**Fix.**

- The comparison with the CPU runs the whole model, with the run's batch, context and stripes. It covers
  every kind of step: the first, a later one and the encoding. Further steps differ only in one scalar.
- On any device but the CPU, a volunteer also re-executes an audited final contribution before it enrolls,
  as it does for a plug-in. That has the run's real weights and data.

**A first fix was too weak.** It kept the comparison at one layer, and relied on the final contribution for
the full depth. Round 1 has none, and one that only equally wrong GPUs produced and audited proves nothing.
We had also overestimated the saving: one layer with the embedding is already a quarter of SmolLM2-135M.

**Cost.** At each start, a volunteer or referee with a GPU computes two steps of the whole model on one CPU core, and
needs the main memory of a CPU host for that. A referee's first worker repeats it once. With SmolLM2-135M, 128
tokens and the CPU standing in for the device, so that both sides count, the self-test took 29 s of CPU and
4.8 GB. A CPU host's takes 8 s and 1.3 GB. A machine with too little memory fails before it signs anything.

Comparing operation by operation would bound that memory. It was not built, because it would bypass the fused
path, which is what contributions run.

**Not covered.** A fault that needs particular values is found only if the test's values or the final contribution have them.

**Tests.** `tests/integration/llama/test_device_steps.py` and `tests/client/test_start_checks.py`, both
with a stand-in device.
