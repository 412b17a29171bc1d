# With NumPy 2.5, no server started

**Found by** an independent test of outside libraries, by a model that had not written the code.

**Symptom.** On Python 3.12 or later, `pip install .` selects NumPy 2.5. Every node, `warmup` and `demo` then exited with `set_memberships has a generic parameter`.

**Cause.** A compiled rule takes its signature from its annotations, and `_convert_annotation` took `NDArray[T]` apart with `get_origin` and `get_args`. NumPy 2.5 made
`NDArray` a `type` alias, whose parts are others. The lock file pins 2.4.6, the last line for Python 3.11, and every test used the lock file.

| Option | Verdict |
|---|---|
| Require `numpy<2.5` | That has no wheel for Python 3.15 |
| Resolve the alias where there is one | Two cases, of which each installation tests one |
| Compare the annotation with `NDArray[T]` for each scalar type | Chosen. It does not depend on what the alias consists of |

**Test.** `tests/integration/test_package.py` installs from a git URL on Python 3.15 without the lock file, and runs the demo.
