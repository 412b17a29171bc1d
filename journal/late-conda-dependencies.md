# A conda package that a plug-in imported late had no digest

**Found** by an independent test of the previous conda fix, by a model that had not written the code. If neither the plug-in's source nor its requirements named the package,
an overwrite that kept the size and modification time convicted a running volunteer, and installing the same build again stopped its signing.

**Cause.** conda patches files after their `RECORD` is written, so [they were hashed](unobserved-file-reads.md) when the package became a dependency. For a late import, that is after the change.

**Fix.** Every package that neither pip nor uv installed is hashed at the start. The exemption for an unchanged inode, size and modification time is gone. The audit hook now also uses the
digests of a known dependency without a `RECORD`, for which a new hard link, as `conda create` makes them, stopped the signing.
The digests in `conda-meta` were not tried: they cover only conda, and hashing is fast enough.

**Cost.** A micromamba environment with PyTorch, SciPy, pandas and 31 other distributions has 11,317 such files of 678 MB. Hashing them from the page cache took 0.93, 0.84 and 0.82 s.
A cold disk was not measured. Built-in programs pay nothing.

**Tests.** `test_content_of_an_unnamed_conda_dependency_decides` and `test_new_link_to_a_dependency_without_a_record_stops_nothing`.

A package without a `RECORD` [got its digests later](late-dependency-without-a-record.md).
