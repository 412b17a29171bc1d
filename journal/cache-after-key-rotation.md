# The steps of a key rotation left out the cache

**Found** by reading, in an independent test of clients by a model that had not written the code.

**Cause.** `amend keys` and `amend certificate` certify a node under a new root. The documented nginx site trusts its own copy of
`ca.pem`, and loads the aggregator's `server.pem` only at its start. The procedure named neither, so the cache would refuse its
aggregator, and keep presenting the leaked certificate.

**Fix.** The procedure in `docs/guides/operations.md` now copies the file and reloads nginx. No code was wrong, so there is no test.
