# Confirming verdicts stalled the leader

A [run of 20,000 hosts on separate machines](twenty-thousand-hosts.md) showed this once. Audits had paused for 63 s, and a conviction had then caused three recomputations. The referees confirmed about
900 headers within 25 s, and 430 more of their verdicts were rejected. Followers applied each in 3 ms. The leader applied ten per second with a full core, and fell 600 entries behind its own log.
Its plan was not applied, so status named a missing quorum, and ledger time stood still for 88 s. Nothing was lost.

**Cause,** found by reading and not by a profile. After every `RecordVerdict`, the leader judged all pending headers again. While its plan waited behind those entries, it accepted no header,
so the pending ones grew to the whole round. At about 5 µs each, that is the observed 100 ms per verdict.

**Fix.** A verdict that confirms its header and convicts nobody can change only the admission of pardoned keys' headers, so only those are judged again. Finding them still scans the keys.
Other verdicts judge everything, as before. The run was not repeated.

`test_verdict_that_confirms_a_header_judges_no_pending_header_again` counts the judgements.
