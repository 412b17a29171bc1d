# `plan` omitted the parities

**Found** by an independent test of storage, by a model that had not written the code. With an archive, a disk of the size that `plan` stated
filled at round 106 of 150.

**Cause.** The [parities](archived-round-parities.md) were added to the disks, but not to the forecast. With the default codecs they nearly double the permanent growth.

**Fix.** The row "never deleted" counts one update per round. **Test.** `test_permanent_growth_includes_the_parities_of_an_archive`.
