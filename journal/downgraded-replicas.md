# Release 0.2.0 accepted upgraded replica directories

Found by an independent test of the operator's tools, by a model that had not written the code.

The changelog says that 0.2.0 refuses upgraded data. Its replicas served a version 1 run from such directories and confirmed orders, and
crashed with a traceback in a version 2 run. No file that 0.2.0 reads had a new version. `log/state` now has version 3, with the same fields,
from the first write after the upgrade. `test_state_file_has_a_version_that_release_0_2_0_refuses` in `tests/consensus/test_damage.py` checks it.
