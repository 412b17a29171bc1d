# No export ended after a group's loss in a run with a caught cheater

**Found by** an independent test of clients, by a model that had not written the code.

**Symptom.** A group without an archive lost all disks and rebuilt its rounds. Every new `export` then exited with 5, so the run could not be replayed.

**Cause.** The cheater had faked consecutive rounds, so the referee had re-executed slots on an abandoned base that held a fake. `export` required that base's delta,
which nothing reproduces, and aggregators answered that it awaited repair.

**Fix.** They answer `not_found`, and `export` writes a `.lost` file. `replay` derives every checkpoint, and names each verdict that it cannot repeat. Nobody signs that
file, so both commands refuse it for a final or retained commit. A forged one can hide only a verdict on an abandoned base, and never silently.

**Cost.** `replay` of earlier releases reports a missing file in such an export.

**Tests.** `tests/verify/test_lost_deltas.py`.
