# An interrupted first export started again at entry 1

**Found by** an independent test of a run's age, by a model that had not written the code. It was a lead from reading.

**How it showed.** `export` and `backup` install no entry before its hash chain has reached the certificate, and deleted the staged entries at any
failure. Day 90 of 600 hosts has about 15 GB of entries, so a link that fails now and then might never complete a first download.

**Fix.** After a failed request or a signal, `.download` stays. The next download hashes the staged segments that continue its chain, deletes the
others, and fetches the rest. If that chain misses the certificate, it downloads everything again before it blames the server.

**Cost.** The unverified entries take disk space until the command is repeated.

**Test.** `tests/verify/test_ledger_resumption.py`, with intact, torn and forged segments, and with an earlier certificate.
