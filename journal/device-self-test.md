# A GPU's self-test left most of a contribution unchecked (K8)

**Found** by reading. `join` selects a GPU by itself. Its self-test compared only the first step of one
layer with the CPU. Later steps, which read Adam's state, and the conversion to the update ran only at the
small shapes of the program digest. Nothing ran at the full depth, where offsets are largest.

**Fix.**

- The comparison with the CPU covers every kind of step: the first, a later one and the encoding.
- On any device but the CPU, a volunteer re-executes an audited final contribution before it enrolls,
  as it does for a plug-in. That has the run's full shapes, weights and data.

**Limit.** Before a run's first final round there is no reference at full depth, and a reference that
only equally wrong GPUs produced and audited proves nothing. Computing one on the CPU needs the whole
model's training state in main memory, and as long as a CPU host needs for an update.

**Cost.** The self-test of a GPU computes two steps of one layer on the CPU instead of one. Its start
also takes one contribution, and the download of that contribution's weights.

**Tests.** `tests/integration/llama/test_device_steps.py` and `tests/client/test_start_checks.py`, both
with a stand-in device.
