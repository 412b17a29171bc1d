# A peer's short range crashed a healthy aggregator

**Found** by the simulator, with seed 33006998 and `--check-history`. A wrong value changed the offset of a request in one member's memory, so it sent four bytes too few.

**Cause.** With an archive, repair adds each payload to a parity before it validates it. NumPy raised `ValueError` for the short one, which ends the process.

**Fix.** A range of the wrong length counts as that peer's failure, and the next peer is asked. Parities and kept updates from peers already had this check, and a backup is verified as a whole.

**Test.** `test_a_range_of_the_wrong_length_is_fetched_from_another_peer` in `tests/aggregator/test_archive_losses.py`.
