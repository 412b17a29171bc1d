# A host that flushed subnormal floats was convicted

**Found** by an independent test of models, by a model that had not written the code. A script called
`torch.set_flush_denormal(True)` and then `join_run`. The host passed its self-test, and was convicted in
a run of 1,024 local steps, where Adam's means decay to subnormal values.

**Cause.** No known answer has a subnormal value, and nothing checked the processor's mode.

**Fix.** `training/float_mode.py` tests flush-to-zero, denormals-are-zero and the rounding direction with
three operations. The self-test runs it. So does the interpreter before every operation and fused step,
because the mode belongs to a thread and a library can change it later. That failure counts as the
machine's, so a referee strikes no slot for it.

A larger known answer would have covered only the start, and only one thread.

**Cost.** A plug-in that leaves another mode set is refused. A thread pool that a library created under
another mode is not checked.

**Test.** `tests/training/test_float_mode.py` sets each mode in the MXCSR register.
