# The URL of a lagging replica failed every command

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** One follower of three got its peers' traffic ever later. `fetch`, `proof` and `export` with its URL exited with 5 after 16 s, ten times of ten, while the run finalized a round per second.

**Cause.** A reader learns the other URLs with the manifest, which only a serving replica sends.

**Fix.** The list of node orders, which any node sends without the ledger, now has the run id and the voters' URLs. After a replica's refusal, `connect_run` asks for it once, and adds a named URL as soon as that serves the same run.
The URLs are unsigned, so a node with TLS can name only others with TLS, as in the manifest's reply.

**Rejected.** A replica that does not serve could send the manifest's reply itself. That also has the stripes' groups and a position, on which running clients act.

**Cost.** One more request per given URL, only after a refusal.

**Test.** `tests/client/test_stale_replica_url.py`.
