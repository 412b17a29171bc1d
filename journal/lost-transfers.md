# A transfer that an outage had lost held its client for 20 s

**Found by** the work on [the call schedule](call-schedule.md), which repeated only small requests.

**How it showed.** All members of a group were silent for 5 s, and lost a download or an upload without a reset. In simulated time, the client had no reply 10 s after their return.

**Cause.** Transfers were exempt from the repetition, for fear of further copies on a full link.

**Fix.** The exemption is gone, because the other conditions already exclude that case. A call repeats an attempt only while every node has one, and no byte has moved for 3 s and 16 hedge delays.
A full node answers `queued` instead of staying silent, and a repeated upload carries no payload until an aggregator asks for it. The counts of payloads in `tests/aggregator/test_upload_admission.py` stay within their bounds.

**Not changed.** The oldest attempt stays, so a group of one still waits for the stall timeout. So does a run whose 16 hedge delays exceed that timeout.
A moving download of weights is still not hedged, and a host whose replica falls silent still learns of a rollback at its poll's timeout. Neither was attempted.

**Test.** `test_transfer_that_an_outage_lost_is_repeated_before_its_stall_timeout`, whose download was an expected failure.
