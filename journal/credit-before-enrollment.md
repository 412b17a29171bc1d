# The credit of a participant who had yet to enroll was `invalid`

Found by an independent test of the core, by a model that had not written the code.

`invalid` promises that a retry cannot succeed, but this one did once the participant had enrolled. The handler let the
`VerificationError` of a key lookup escape. It now answers `not_found`, as the read of a participant does.
`test_participant_that_may_still_enroll_is_not_found` in `tests/replica/test_single_state_replies.py` shows it.
