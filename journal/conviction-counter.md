# A pardon lowered the counter of convictions

Found by an independent test of the operator's tools, by a model that had not written the code.

`roundledger_convictions_total` was the number of keys that are convicted now, so it fell at a pardon. Prometheus takes a falling
counter for a restart and counts its whole value as new, which raised the alert for a conviction. The metric now includes pardoned
convictions. The test of a replayed challenge in `tests/replica/test_request_checks.py` reads it after its pardon.
