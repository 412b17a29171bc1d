# The transport between nodes

## Problem

Aggregators relay every update, and replicas start an election after a few hundred milliseconds of
silence. The transport must move about 1 GB/s per core without delaying small messages.

## Options

| Option | Outcome |
|---|---|
| HTTP, as for clients | 52 us at the server and 73 us at the client per small call, and a connection per concurrent call |
| Whole frames on one connection | Not built: a heartbeat behind 20 MB waits 1.6 s at 100 Mbit/s |
| Small messages at once, large ones queued in 256 KiB fragments | Chosen: 24 and 26 us per small call |

`TCP_NOTSENT_LOWAT` keeps unsent bytes in our queue, where small messages can pass them. A call's
timeout counts from the last movement of the queue that holds it. A cancelled call leaves the queue,
so a slow peer does not accumulate abandoned copies.

## Figures

`python -m benchmarks.transport`, one connection, three runs on a loaded 32-core EPYC, in GB/s:

| Message | Plaintext | TLS |
|---|---|---|
| 100 KB | 1.39 (1.29-1.46) | 0.53 (0.38-0.65) |
| 1 MB | 1.43 (1.19-1.98) | 0.70 (0.38-0.77) |
| 20 MB | 0.93 (0.88-0.94) | 0.60 (0.42-0.65) |

With TLS, one process misses 1 GB/s, because encryption runs on the event loop's core. A machine that
needs more runs several aggregators. Encoding copied a message once, and receiving copied it twice.
[The upload path](upload-path.md) later removed the receiver's copies and moved relays to threads.

## Wrong guesses

- The first version wrote fragments until the socket pushed back. A receiver that keeps up never
  does, so the sender read nothing meanwhile. With at most 8 MiB per event loop iteration, the median
  small call beside eight 20 MB calls fell from 8.2 ms (5.9-33) to 2.3 ms (2.2-5.5), for about 7% of
  the throughput. The worst case stayed at 90-170 ms. It fell to 24-90 ms with a 256 MiB malloc trim
  threshold, which points at page faults while eight messages are encoded in one iteration.
- The test of small calls passing a large one first failed on a link capped at 2 MB/s. The fault
  proxy's autotuned receive buffer had taken megabytes, which no sender can overtake; with a fixed
  128 KiB buffer it passes. A real router with such a queue would delay heartbeats in the same way.
