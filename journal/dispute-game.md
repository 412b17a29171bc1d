# The dispute game

## Problem

A referee must name the false operation and its signer for under 2% of the cost of re-executing the
contribution, on a program of 30 or more steps. The fused decoder executes 32 steps (4,290
operations) in 70 to 90 ms, so the budget is about 1.6 ms. One Ed25519 verification took 0.1 to
0.13 ms. Signatures, not the disputed operation (0.3 ms), turned out to be the cost.

## Steps are not bisected

The plan was to bisect steps and then operations. The trace commitment is one hash over all step
digests, so a claim about one step can be checked against it only by revealing them all. That takes
1 KiB at 32 steps and 128 KiB at 4,096, and finds the diverging step in one exchange. A Merkle
commitment would allow bisection, but adds exchanges, each with a timeout that a liar can use up.

## What each change gained

Medians of CPU time over 20 to 60 random faults, at arity 8 (five exchanges), on a shared 32-core
AMD EPYC under other load. The first two rows come from a probe that omitted request decoding.

| Design | Referee | Share of a re-execution |
|---|---|---|
| Each move is signed, and each claim's signature is verified on arrival | 5.7 ms | 6.3% |
| Only the claims that go into a proof are verified | 2.5 ms | 2.9% |
| One credential signature per party and dispute replaces the signature on each move | 1.4 to 1.5 ms | 1.7% and 2.1% in two runs |

An invalid signature on a claim that a proof needs aborts the game, as silence does, so late
verification loses nothing. The credential is a bearer secret and relies on TLS. Whoever stole one
could force a re-execution, but not a conviction.

In the last run of `python -m benchmarks.dispute --faults 30`, the share ranged from 1.1% to 2.3%.
The median proof had 67 KB, and that of the encoding operation, which reads two whole parameter
vectors, had 803 KB. The benchmark leaves out HTTP handling.

## Wrong guesses

- A higher arity was expected to save much. At 8, 16 and 256 the referee took 2.3, 1.9 and 2.0 ms
  (timed as in the next point). The default stayed 8.
- With the parties computing between exchanges in the same process, the final design measured 2.3 ms
  (3.1%). About 0.9 ms fell on one 1.4 KB decode right after a party had traced a step; the same
  decode otherwise takes 0.01 ms. We blamed the garbage collector, but collecting before each
  exchange gave 2.9 ms. The likely cause is the allocator tidying up after the parties, which a real
  referee does not host. The benchmark now records all moves first and times the referee alone. A
  real referee's caches are colder than that between exchanges.

## Other decisions

- Every irregularity has one consequence, a full re-execution. There is no forfeit rule that could
  convict an offline host or let a colluder clear a fake.
- Only the challenger is asked for the witness, which halves the transfer and leaves a losing
  executor nothing to withhold. A challenger that withholds it causes a re-execution, which a lying
  challenger causes anyway.
- Witnesses are limited to 4 MiB because replicas log them. Larger operations are re-executed.
- Only a header's first challenger plays. If it wins with a fraud proof, a challenger whose own
  result was false later in the trace goes unpunished. The dispute still cost a cheater its key.
