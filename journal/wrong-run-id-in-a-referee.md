# One wrong run id convicted an honest host

**Found by** an independent test of the servers, by a model that had not written the code. It changed one bit of a referee's run id while it judged a false challenge. The honest executor and its auditor were convicted.

**Cause.** The referee sent its own run id to the worker, so both executions agreed on a wrong trace commitment. The periodic checksum came up to 0.5 s too late.

**Fix.** A worker derives the run id from its manifest. The referee verifies its constants after each trial, and every follower does so before each proposal.
The other shared inputs need nothing: weights and data are rehashed, the slot is under the executor's signature, and amendments are compared with a replica's.

**Cost.** One check of the constants per trial and per proposal. A replica's, which has more of them, takes 44 µs.

**Test.** `test_run_id_that_both_executions_share_convicts_no_honest_host` in `tests/referee/test_shared_values.py`.
