# Training data replaced an excluded held-out chunk

**Found by** a review of the documents' admitted limits, by a model that had not written the code.

**Symptom.** After an exclusion of held-out text, the logged loss depended on training data. That lowers it, and can hide a divergence.

**Cause.** The loss read through the slots' map of chunks, which replaces each excluded one by a chunk of the training data.

**Fix.** A held-out range that touches an excluded chunk reads a kept held-out range of equal length instead. Without one, the round has no loss, and the referee shows `loss_unavailable`.

| Option | Result |
|---|---|
| Map held-out chunks to each other | Not built. A plug-in's slot may read any chunk, so stored runs could stop replaying |
| Skip the ranges | Not built. A plug-in that divides by its number of ranges would report a lower loss, without an error |

**Cost.** The substituted ranges count twice. Losses that are already logged stay.

**Test.** `test_loss_reads_no_training_data_after_an_exclusion_of_held_out_data` in `tests/referee/test_exclusions.py`.
