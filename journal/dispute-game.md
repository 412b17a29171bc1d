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
- Only a header's first challenger plays.

## The benchmark undercounted, and signatures were still the cost

The benchmark gave a mean of 2.02%, and verified each party's credential once. The referee verified it
with every move: nine times per dispute, not twice. Counted as the referee did it, the share was 3%.
The benchmark now calls the referee's own `GameCredentials`.

Of the benchmark's 1.0 ms, two credentials took 0.19, two claim signatures 0.15, the operation 0.17,
hashing and range checks of its inputs 0.12, and decoding 0.11. With warm caches the total is 0.55 ms.
We kept the cold measurement, which follows a re-execution, because a real referee is cold too.

Means over 60 faults at 32 steps, on 12 cores of a machine with a load of 15 to 30. Rows 2 and 3
ran alternately, and so did rows 1 and 4.

| Design | Signatures | Share of a re-execution, % |
|---|---|---|
| 1. Before | 11 | 2.80, 3.10, 3.16 |
| 2. A verified credential is remembered | 4 | 2.17, 2.16, 2.07 |
| 3. One signed claim per exchange, which repeats both ends of the interval | 3 | 1.95, 1.95, 2.08 |
| 4. A move that opens the commitment defers the check of its credential | 1 | 1.62, 1.75, 1.73 |

We expected 15% from row 3 and got 7%. Tried on top of it in one process, in random order, 90 disputes
each, against 2.03%:

| Change | Share, % | Kept |
|---|---|---|
| No credential checks | 1.70 | As row 4 |
| No range checks of values, which is unsound | 1.93 | No |
| `argmax` for `max` in those checks | 2.00 | No |
| `minimum` and `maximum` for `clip` | 2.04 | No |
| No check that the witness is canonical, which is unsound | 2.08 | No |
| Arity 256, for three exchanges | 2.19 | No |

Row 4 lets an outsider that has executed the slot move in an honest party's name. It cannot convict
anybody, because the claim in a proof is verified. If it aborts the game, the referee finds the forged
credential and plays again with every credential checked. The first version always played again, so a
cheater that forged its own credential and moved late could have doubled its delay. Only a game that
ended within one move timeout is now repeated.

## A challenger that lies after the executor

The game stops at the first false operation. If that is the executor's, a challenger whose trace is false
later wins. Only a whole execution can find its error.

| Option | Referee's work with an honest challenger | Convicts the liar | Built |
|---|---|---|---|
| Leave it, since nothing uses a challenger's result | One operation | No | Before |
| The referee re-executes after the verdict | 100% in every dispute, and it must hold the weights | Always | No: it gives up the 2% |
| The challenge becomes a header of its own, with passes and games | One operation | Unless its auditor colludes | No: a second kind of header in every node |
| A second auditor audits the convicted header, and the referee re-executes if they disagree | One operation | Unless that auditor signs the same wrong result | Yes |

It costs one audit per conviction, where the rollback costs thousands of executions. The audit is
required, or finalization would cancel it. A challenge's result is public, so a lazy second auditor can
copy it; that risks its key whenever the referee gets involved, and shields only a liar that did no harm.
With no other eligible auditor the referee re-executes, so a run with one auditor pays 100%.

The harness's `copy_passes` auditor waited forever for a pass to copy when it got this kind of repeat. We
found that by reading it; no test run had hit that order.

## A lost poll outlasted the move

After an unrelated change of schedule, the test that kills a referee in mid-dispute ended in a
re-execution instead of a fraud proof. A party's poll was parked at the dead referee and timed out after
a fixed 10 s, which was that run's whole move timeout. With 3 s rounds the default is 6 s, so one lost
poll always forfeited the move. The poll's timeout is now half the move timeout, from 1 to 10 s.
