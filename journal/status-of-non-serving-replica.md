# Readers believed a replica that was not serving

**Found** by independent tests of volunteers and of files, by models that had not written the code.
With one of three replicas cut off, `fetch_status()` returned final round 1 for 45 s while the majority
reached round 23, `data rounds` omitted final rounds, and `hand-over` waited forever. A replica that
was still starting answered from its snapshot in the same way.

**Cause.** A replica answers the status read even while it does not serve, so that an operator can see
why. `Reader.fetch_status` counted that reply as a success, so the session kept preferring the replica.

**Fix.** `Reader.fetch_status` treats such a reply as a failed attempt, which covers all its callers.
If no replica serves, it raises `UnavailableError` with the replica's own explanation.

`status DIR` asks every replica by itself, and still shows a stale status during an outage. A fallback
for `status URL` was proposed, but is unreachable: that command first reads the manifest, which only a
serving replica answers.

**Test.** `tests/client/test_reader.py`.
