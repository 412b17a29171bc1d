# A short disk evicted the backup of a round with a damaged block

**Found by** the model that wrote [the check before an eviction](short-disk-after-archive-loss.md), and reproduced on simulated nodes.

**Symptom.** One bit of an archived block with two missed fakes had flipped. A member with a short disk deleted that round's backup, from which alone it could be replayed.

**Cause.** The check compared only the digest in each block's metadata, and the scrubber downloads only one block in 64.

**Fix.** The member downloads and hashes every block first. That bypasses the block cache, which could hold an earlier, intact copy.
Checking only rounds with fakes is impossible, because nobody knows which fakes the audits missed.

**Cost.** Once its disk is full of backups, each member downloads one old round per new one, and a slow archive delays the run. That was not measured.
Larger disks or `keep_backups = false` avoid it. Damage after the eviction is [still a loss](archived-round-backups.md).

**Test.** `test_a_backup_is_not_evicted_if_its_round_has_a_damaged_block` in `tests/aggregator/test_backups.py`.
