# A mirror's replies could end a volunteer

**Found** by an independent test of the clients, by a model that had not written the code. Clients trust the mirror with nothing, but three replies ended them or broke their memory budget.

| Reply | Result | Cause | Fix |
|---|---|---|---|
| 503 with a `Retry-After` date whose hour has 400 digits | `OverflowError` | Only the year was bounded | `parsedate_to_datetime` validates every field, and a bad date is ignored |
| A chunked body whose framing breaks, under `--download-mbit` | `RuntimeError` | aiohttp closes the connection without an error on the stream, and the next read raises a bare one | It becomes a connection error, for nodes and dataset shards too |
| 200 with 63 MiB for an object below 1 MiB | 782 MiB in a volunteer admitted with 512 | Any object could have 64 MiB | The request carries the size that the aggregator named |

Catching every exception of a mirror's exchange was proposed too. It would also hide the client's own errors as a failed mirror.

**Remains.** A cache in front of an aggregator may still answer a range with up to 256 MiB, because the transport does not know those objects' sizes. The owner chooses and runs that cache.

**Tests.** The last three of `tests/network/test_mirror_reads.py`.
