# Four sentences about clients, and a lead about the download limit

**Found** by a comparison of the documents with each other and with the requirements, by a model that had not
written the code.

| Finding | Outcome |
|---|---|
| A stale status may ignore `epoch` and `min_log_index`, objects have no epoch, and an earlier epoch's answer is not stated | The code applies both parameters to a status, and answers `unavailable` from an earlier epoch. Readers no longer accept a stale status. An object is named by a digest from a ledger read, which has the epoch. `docs/reference/http-api.md` now says all this |
| "An audit never costs a volunteer its deadline" | The miscounted fused steps are fixed (`missed-rounds-of-fast-hosts.md`). One exception has no fix: a step cannot be interrupted, and a delayed round can open at any moment. A host that began no long step while a round is overdue would never finish the audits for which that round waits. The sentence names the exception |
| "A node never delays" a key's useful requests | Only the sentence was wrong: it is about the limits on keys. The limits by address apply to every request |
| A volunteer needs "HTTP or HTTPS" | Only the sentence was wrong: plain HTTP is for loopback |

## `--download-mbit` while a late joiner catches up

The lead was that the limit may be exceeded. A late joiner with 2 Mbit/s fetched 600,000 parameters in
four stripes over loopback, and the kernel's byte counts of its sockets were sampled. One run each:

| Round length | Highest rate over 1 s, in limits | 5 s | 20 s | 39 s |
|---|---|---|---|---|
| 4 s | 5.42 | 1.94 | 1.09 | 0.87 |
| 1.5 s, so it never catches up | 1.84 | 1.10 | 1.04 | 1.04 |

The client paces its reads, and the kernel receives the requests in flight ahead of them. No sustained
excess showed. Small receive buffers would flatten the bursts, but would cap a connection at one buffer
per round trip, which can cost a distant host its deadline. They were not built.
