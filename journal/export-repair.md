# A successful `export` did not replay

**Found by** independent tests of verification, files and histories, by models that had not written the code.

| Trigger | Cause | Fix |
|---|---|---|
| Updates with the right sum but other content | Only the aggregate was compared | Each header's root is checked across the stripes. It does not show which stripe is wrong, so `export` reads every member's copy and looks for a combination that matches |
| A file lost in a linked `updates` | The index's digest did not follow the link | It does |
| Two exports at once | No lock; each deleted the other's temporary files | A lock in `.lock` |
| Bytes appended to `dataset.bin` after a removal | The erasure read it before the repair | An oversized file is downloaded again |
| A flipped bit in a version digit | Anything but `1` counted as another release | Only a positive number does. A flip to another digit is still refused, with the file's name |

A rewritten `index.bin` has [its own entry](export-trusted-index.md).

**Tests.** `tests/verify/test_export_safety.py`. The oversized dataset is in `tests/integration/test_takedown.py`.

**Cost.** One Merkle root per contribution. Not timed. `export` now needs write access even with nothing new.
