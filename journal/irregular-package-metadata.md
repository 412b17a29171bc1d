# Duplicate or Latin-1 package metadata defeated the comparison of dependencies

**Found** as leads of an independent test of plug-ins, by a model that had not written the code, and reproduced on `ReleaseGuard` in one process.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| The start of a plug-in's volunteer or referee raised `UnicodeDecodeError` | The `METADATA`, `RECORD` or `INSTALLER` of an installed package was not UTF-8 | Such a file counts as missing, so the package is compared like an editable one | `test_dependency_with_latin_1_metadata_is_compared` |
| A changed data file went unnoticed, which can convict, or a restored one was never accepted | Of two `.dist-info` directories of one package, only one was read, which could be the stale one | Their file lists are merged, and the files are hashed at the start if the lists differ | `test_stale_metadata_of_a_dependency_hides_no_change` |

A third lead did not reproduce: swap, lock and backup files that an editor creates in an editable package stop nothing (`test_files_of_an_editor_in_an_editable_package_stop_nothing`).
A visible file that was there at the start is a data file like any other, because a plug-in may read it.
