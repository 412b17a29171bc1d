# A rolling restart could not go on after a change of name

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The restart began with the renamed machine. It was not ready after 90 s, and the manual says to wait for that.

**Cause.** Its peers still called the old name. A node takes addresses only from its own `node.toml`, and the procedure named no order.

**Fix.** The procedure restarts the moved machine last, which passed on five machines' real processes. The code is unchanged, so there is no new test.
