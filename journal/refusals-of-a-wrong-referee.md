# A wrong referee's refusal ended a round's repair

**Found** by reading, by the model that was fixing the referee, and reproduced with simulated nodes only.

A referee with a wrong dependency answers `invalid` for an honest final update that the archive has lost. The member took that update for a fake until it restarted,
even after a correct referee had confirmed it in a recheck. Meanwhile the round had only its sum, or nothing.

**Fix.** A member remembers whether the slot had been confirmed when it asked, and asks once more when that changes.
Never treating a confirmed slot as a fake was rejected: a referee that stays wrong would execute it forever, and the member would not serve the backup.

**Test.** `test_a_refused_update_is_requested_once_more_after_its_recheck` in `tests/aggregator/test_archive_losses.py`.
