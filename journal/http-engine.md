# The HTTP engine

## Problem

A host makes three requests per round: a poll, an upload and a delta download. A 600-host round
should take about 0.15 s, in which each of three aggregators serves 200 uploads and 200 downloads
of 100 KB on one core.

## Options

A survey with trivial handlers and 5 KB POSTs gave 11,900 requests/s for aiohttp, 9,700 for uvicorn
with Starlette, 19,000 for granian (2-3x slower on downloads) and 58,600 for raw frames. aiohttp's
client cost 230 us per request, and httpx's 1,210 us.

1. **aiohttp's low-level server and its client.** Built first; commit `514097c` holds it. HTTP alone
   cost an aggregator 200 x (202 + 173) us = 75 ms per round, half of the budget, while a small call
   on the peer transport cost 25 us. Typed errors for malformed HTTP and slow-client deadlines also
   needed a subclass of aiohttp's request handler.
2. **llhttp (httptools) directly on the event loop.** The parser is the one that aiohttp and uvicorn
   use. One class adds limits and flow control for both server and client. Chosen.

`python -m benchmarks.transport`, 600 connections, plaintext loopback, three alternating runs on a
shared 32-core EPYC with a load average of 28 or more. CPU microseconds per request, median (range):

| Request | Server, aiohttp | Server, llhttp | Client, aiohttp | Client, llhttp |
|---|---|---|---|---|
| Connect and first POST | 200 (167-217) | 67 (50-100) | 418 (413-424) | 272 (196-304) |
| POST 200 B | 121 (104-123) | 52 (48-56) | 181 (165-223) | 73 (63-73) |
| POST 100 KB | 202 (201-214) | 162 (159-162) | 241 (234-256) | 112 (111-114) |
| GET 100 KB | 173 (157-175) | 97 (88-100) | 283 (250-304) | 155 (129-197) |
| POST 20 MB | 18,400 | 15,800 | 26,100 | 20,600 |
| GET 20 MB | 8,400 | 10,600 | 24,500 | 14,900 |

The server got slower on 20 MB downloads; the cause was not found. With 10,000 connections (one run)
a small POST cost the server 58 us, and it held 105 MB. The price is our own connection handling
with no pipelining, upgrades or `100 Continue`. 6,000 requests with up to three random mutations,
split and cut off at random, produced no logged exception and left no connection or byte counted.

## The allocator

The 100 KB POST gained least. glibc trims the heap after each burst, and the next burst faults the
pages in again. Three more alternating runs, server CPU for that request:

| Variant | Microseconds |
|---|---|
| Default | 152 (141-185) |
| `MALLOC_TRIM_THRESHOLD_` 256 MiB and `MALLOC_MMAP_THRESHOLD_` 32 MiB | 97 (88-137) |
| Free one 31 MiB block at start, which raises glibc's own dynamic thresholds | 92 (87-136) |

The last needs no foreign call and keeps at most 62 MiB per arena, so it is used. It does nothing
for 20 MB bodies. For those, the 256 MiB threshold saved the client 13-22% in the first series.

## TLS

A handshake costs the server 4.5 ms, and a 100 KB POST 206 us. Idle connections live for 15 minutes,
so that connections to standby nodes are still there at a failover.

## Second look: the client moves to aiohttp

Our client ignored `HTTPS_PROXY` and a proxy's `Retry-After`, and failed on gzip and on replies that end
with their connection. Volunteers sit behind such proxies, and each gap was more plumbing to write.

Three variants alternated three times on a dedicated 32-core EPYC: commit `ad9db16` (both our own),
`b979d6b` (aiohttp's client), and that commit with `experiments/aiohttp_server.py`, which has none of our
limits and so is a lower bound. `benchmarks.transport`, plaintext, median CPU microseconds per request:

| Request | Client, own | Client, aiohttp | Server, own | Server, aiohttp |
|---|---|---|---|---|
| Connect and first POST | 282 | 683 | 117 | 150 |
| POST 200 B | 59 | 176 | 52 | 80 |
| POST 100 KB | 94 | 220 | 98 | 119 |
| GET 100 KB | 102 | 228 | 137 | 158 |
| POST 20 MB | 17,400 | 18,100 | 10,000 | 12,700 |
| GET 20 MB | 10,200 | 13,100 | 8,900 | 12,700 |

`benchmarks.round_overhead`, with 20 and 5 measured rounds; seconds per round in each run:

| Hosts | Client, server | Round | Hosts' CPU | Servers' CPU |
|---|---|---|---|---|
| 600 | own, own | 0.258, 0.223, 0.220 | 0.89, 0.81, 0.81 | 1.23, 1.05, 1.04 |
| 600 | aiohttp, own | 0.234, 0.239, 0.241 | 1.05, 1.04, 1.08 | 1.09, 1.12, 1.14 |
| 600 | aiohttp, aiohttp | 0.245, 0.230, 0.240 | 1.10, 1.06, 1.10 | 1.14, 1.12, 1.16 |
| 6,000 | own, own | 2.28, 2.16, 1.99 | 8.9, 9.2, 8.8 | 9.9, 10.1, 9.1 |
| 6,000 | aiohttp, own | 2.03, 2.11, 1.96 | 12.1, 12.3, 11.2 | 10.3, 10.2, 9.4 |
| 6,000 | aiohttp, aiohttp | 2.92, 1.99, 2.09 | 12.2, 11.0, 11.0 | 12.5, 9.9, 10.0 |

The client costs a host 0.5 ms more per round, which is 30 to 36% of a load generator's CPU, and about
0.3 s to import. The round's time stays within the earlier range.

**The server stays our own, but not for speed.** We expected a clear loss from aiohttp's server, as in the
first measurement. It costs 15 to 55% more per request, yet HTTP is now so small a part of a round that
the medians differ by 3% at most, within the noise. No speed target that we measured needs our engine. It
stays because the [limits on anonymous clients](client-limits.md) live in it: 256 KiB per connection,
turns for handshakes and bodies, and minimum rates. Porting those needs a subclass of aiohttp's request
handler, and was not attempted. The server now answers `Expect`, sends `Date` and accepts absolute targets.

What aiohttp's client needed:

- `trust_env` switches threads twice per request and sends `.netrc` passwords, so the proxy is looked up
  once per server.
- A cancelled TLS request still finishes in the background, to keep its connection.
- uvloop logs an error if a handshake is cancelled in the iteration in which it is reset. Cancelled
  handshakes now get 0.1 s to end by themselves. Only load generators use uvloop as clients.

## Third look, after link priorities and gateways

`benchmarks.transport`, 600 connections, both servers at once on two cores each of a busy Xeon. Server CPU microseconds per request, the median of three runs; ours in plaintext is one run.

| Request | Ours | aiohttp | Ours, TLS | aiohttp, TLS |
|---|---|---|---|---|
| POST 200 B | 75 | 102 | 89 | 118 |
| POST 100 KB | 151 | 152 | 265 | 276 |
| GET 100 KB | 328 | 187 | 366 | 271 |
| POST 20 MB | 10,900 | 18,900 | 27,700 | 38,000 |
| GET 20 MB | 14,500 | 12,500 | 31,900 | 36,700 |

Ours is a quarter cheaper for polls and for large uploads, which are the load of a real run. Its anonymous downloads cost more, because they take turns on the link.
The experiment has none of the limits, priorities, read thresholds or hand-offs to gateways. Those are most of our lines, and on aiohttp they would need its private protocol class. The server stays.
In two plaintext runs, ours answered the 600 simultaneous downloads with `queued`, which that benchmark does not retry.

## Fourth look, after a shorter request path

The same method under TLS, three runs each. The benchmark now retries `queued`.

| Request | Ours | aiohttp |
|---|---|---|
| Connect and first POST | 783 to 917 | 817 to 850 |
| POST 200 B | 72 to 77 | 111 to 118 |
| POST 20 KB | 141 to 145 | 137 to 145 |
| POST 100 KB | 228 to 237 | 247 to 268 |
| GET 100 KB | 317 to 432 | 261 to 290 |
| POST 20 MB | 26,700 to 30,200 | 39,700 to 54,500 |
| GET 20 MB | 28,900 to 32,500 | 34,100 to 36,600 |

With all its limits, ours is a third cheaper for polls and for real-size uploads. It stays.
