# Batches of large uploads

**Problem.** At full size, each of an aggregator's 1,200 copies per round had its own relay, thread switches, write and sync, because a member gets only about three uploads per stripe and second.

**Design.** In a round with a deadline, a stripe of at least 512 KiB waits for others before it is checked, as small ones [already did](aggregator-cpu-time.md). The wait is at most 1/150 of a round,
1 ms per host and 1 s. It shrinks to 0 a sixth of a round before the deadline, and is 0 on congested links. A host sends four stripes at a time, so its link stays busy while one waits.

**Cost.** By calculation, a host with a fast link and 16 stripes is accepted about 1 to 2 s later in a round of 90 s, and its audit starts that much later. A host whose link needs the whole round
loses up to half a second. Neither was measured with such links.

## Measured

One stripe of 75 million parameters, 600 hosts, a round of 90 s, TLS, an archive and a mirror. The three aggregators shared one hyperthread of a busy Xeon, and both versions ran at the same time.
Core-seconds per aggregator, from each thread job's CPU time and from sampled stacks of the event loop, in one run:

| | Without the wait | With it |
|---|---|---|
| Relays sent; synced writes | 324; 476 | 161; 241 |
| Sending them, on the event loop and on threads | 1.11 | 0.75 |
| Writing | 0.66 | 0.47 |
| Answering peers | 0.66 | 0.47 |
| The process, before the first seal | 9.6 | 9.0 |

**Wrong guess.** The gain was expected to be twice as large. Most of a relay's cost is per byte: the cipher, the kernel's copy and two copies through cold memory.

| Option | Outcome |
|---|---|
| Only the third copy waits | Not built. It delays no host, but saves half as much, and a slow second member would need a hedge |
| Decrypting a relay into its final buffer | Not built. A message's first record also holds its frame headers, which must be verified first. The other records would save about 1% |
