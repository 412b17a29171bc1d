# Hosts that were fast enough missed rounds

**Found** by an independent test of volunteers and by a field report, both by models that had not written the code.

## A pause was multiplied

After SIGSTOP for 10 s, `join --cpu-cores 0.1` computed nothing for 90 s. The engine took a step's wall
time as its busy time, and idled nine times that. It now takes the lesser of the wall time and the
process's CPU time, and counts the difference as idle time already spent. A step that only blocks, as on
a GPU that sleeps while it waits, is therefore no longer slowed: the option limits CPU use.

## Audits cost the deadline

A host that needed 60% of a round missed every third one. One fused call computed four steps, but
reported four quarters, so the engine planned with a quarter of the uninterruptible time. A fused call
is now one step, and the same host missed none of 14 rounds. It passed 7 audits meanwhile.

Splitting an audit's fused calls would fit more audits in. It was not done, because no self-test covers
a plug-in's other groupings, and a difference would convict the auditor.

## Copies of an upload competed

On a link that carries one update in 70% of a round, no update of eight arrived. A payload below 256 KiB
shows no progress, so the host hedged, the copies shared the link, and no success ever gave the session
the latency that would have delayed the hedges. After a copy was sent, uploads now hedge only after their
deadline until one succeeds, and at most two copies are ever in flight. Without that bound, the first round's
copies sat in buffers for five more rounds. The first round is still lost: the client cannot tell a slow link from a
silent aggregator before it has tried both ways. A first version switched when the lost upload was
cancelled, which is up to 2 s after the next one has started.

**Cost.** A host whose hedged upload was lost does not get past a silent aggregator in its next round.

**Tests.** `tests/client/test_compute.py` and `test_slow_links.py`. Silent old URLs are in
`answers-of-another-run.md`.
