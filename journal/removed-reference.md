# A start could wait forever for removed data

**Found** by reading, in an independent test of clients by a model that had not written the code, and reproduced with an injected error.

**Cause.** With a plug-in or a GPU, a volunteer re-executes a final contribution before it enrolls. It avoids rounds that read removed
data, but if `data remove` came between the draw and the download, it retried that download for good.

**Fix.** `not_found` makes it report the error, wait 2 s and draw again. Downloaded weights stay in its cache.

**Test.** `test_reference_whose_data_is_removed_meanwhile_is_given_up` in `tests/client/test_start_checks.py`.
