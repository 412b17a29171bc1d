# `replay` named no conviction after a pardon

**Found by** an independent test of the clients, by a model that had not written the code.

**Cause.** A pardon moves the conviction out of `state.convictions`, and the report read only that.

**Fix.** The report has `pardons`, and the text lists such a conviction as pardoned.

**Test.** `test_cluster_and_volunteer_resume`, with the pardoned run of 0.2.0. There is no cost.
